schema: 1
name: resumed-standby-waits-for-dead-holder
summary: A standby resumes from a long pause after its holder has died, and the next holder releases.
seed: 46006800
start: warm
duration_s: 68.000
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 20}
volumes: {count: 12, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.05, delete_per_s: 0.05, handover_per_s: 0.1}
host_sets:
  h2: {holder_of: v1}
  h4: {count: 1, other_replica_of: v3}
  h6: {count: 1}
volume_sets:
  v1: {held_in: a/p0/r0}
  v3: {held_in: a/p0/r0}
  v5: {replica_in: a/p0/r1}
events:
  - {at: 7.979610, do: partition, sides: [h2, rest], for: 0.4845, repeat: {times: 5, every: 0.6688}}
  - {at: 19.168930, do: kill, hosts: h4}
  - {at: 19.177699, do: lookup_surge, volumes: v5, x: 50, for: 0.0481}
  - {at: 16.427062, do: rolling_restart, hosts: all, batch: 0.5, every: 16.7689, down: [0, 0.0706], drain: false}
  - {at: 0.370209, do: pause, hosts: h6, clock: runs, for: 10.4392, repeat: {times: 4, every: 16.7977}}
  - {at: 12.069736, do: link, from: all, to: a/p0/r1, both_ways: false, delay_ms: [0, 12000], spread: 0.0332}
