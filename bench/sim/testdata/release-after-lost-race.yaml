schema: 1
name: release-after-lost-race
summary: A holder is drained while its standby has a promise from a race that it lost.
seed: 260872
start: cold
duration_s: 30.128
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 2}
volumes: {count: 3, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h1: {holder_of: all}
  h3: {holder_of: v2}
volume_sets:
  v2: {hot: true}
events:
  - {at: 0, do: boot, hosts: all, spread: 0}
  - {at: 14.128077, do: drain, forced: true, hosts: h1}
  - {at: 13.841227, do: partition, sides: [h3, a/p0/r1]}
