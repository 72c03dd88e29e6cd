schema: 1
name: random-9200501
summary: The map that retires the monitor also changes the cell of a term before its first renewal (bug 1081).
seed: 9200501
start: warm
duration_s: 78.000
timing: {lease_s: 10, renew_s: 3, failover_timeout_s: 0.45}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2]}]}]
  vms: 1
  acceptors_per_rack: 3
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 30, region: 30}
volumes: {count: 12, candidates: 2, generations: true, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
events:
  - {at: 10.893220, do: add_rack, pod: a/p0, servers: 2}
  - {at: 10.893220, do: retire, hosts: a/p0/r1}
