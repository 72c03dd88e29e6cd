schema: 1
name: random-9200466
summary: After a long partition, a term on a long path stays suspended for over 1 s.
seed: 9200466
start: warm
duration_s: 36.660
timing: {lease_s: 10, renew_s: 3, failover_timeout_s: 1}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 3
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 100}
volumes: {count: 6, candidates: 2, generations: true, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h9: {holder_of: v8}
volume_sets:
  v1: {hot: true}
  v8: {hot: true}
events:
  - {at: 0.260278, do: move, volumes: v1, pod: b/p0}
  - {at: 1.948226, do: hold, from: all, to: h9, both_ways: false, max_packets: 1, for: 5.5506}
