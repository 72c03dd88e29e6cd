schema: 1
name: propose-overtakes-own-release
summary: A propose reaches a member before the release of the same server's earlier term, and the server then crashes.
seed: 305702302
start: warm
duration_s: 28.621
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 20}
volumes: {count: 6, candidates: 3, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 0.8}
host_sets:
  h2: {cell_of: v1, part: minority}
  h4: {holder_of: v3}
volume_sets:
  v1: {hot: true}
  v3: {count: 1}
events:
  - {at: 2.705147, do: hold, from: h2, to: all, both_ways: true, max_packets: 1, for: 7.1666}
  - {at: 9.877524, do: power_off, hosts: h4, wipe_disk: true, wall_step_s: [-0.625, 0.625], for: 2.7435}
