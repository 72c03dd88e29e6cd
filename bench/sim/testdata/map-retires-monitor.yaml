schema: 1
name: random-9200321
summary: The map that retires the monitor also changes the cells, and the holder skips a version (bug 1081).
seed: 9200321
start: warm
duration_s: 48.000
timing: {lease_s: 10, renew_s: 3, failover_timeout_s: 0.3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 2]}]}]
  vms: 1
  acceptors_per_rack: 3
  rtt_ms: {rack: 0.1, pod: 100, zone: 100, region: 100}
volumes: {count: 6, candidates: 2, generations: true, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
events:
  - {at: 3.341137, do: add_rack, pod: a/p0, servers: 2}
  - {at: 3.341137, do: retire, hosts: a/p0/r1}
