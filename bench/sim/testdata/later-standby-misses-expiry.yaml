schema: 1
name: later-standby-misses-expiry
summary: The successor of an abandoned term releases before the second standby's next tick.
seed: 341135
start: warm
duration_s: 26.051
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 20}
volumes: {count: 2, candidates: 3, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {holder_of: v1}
volume_sets:
  v1: {held_in: a/p0/r0}
  v3: {hot: true}
events:
  - {at: 5.120477, do: drain, forced: true, hosts: h2, repeat: {times: 6, every: 3.4342}}
  - {at: 0.269731, do: abandon, volumes: v3, for: 9.7812, repeat: {times: 6, every: 11.8124}}
