schema: 1
name: random-90047954
summary: A retransmission of an old release reaches the acceptors just after a later release.
seed: 90047954
start: warm
duration_s: 19.650
timing: {lease_s: 3, renew_s: 1}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 2}
volumes: {count: 6, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.1, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.0625, delete_per_s: 0.0625, handover_per_s: 4}
host_sets:
  h1: {busiest: 1}
  h2: {count: 2}
volume_sets:
  v4: {share: 0.5}
events:
  - {at: 2.474764, do: partition, sides: [h1, h2]}
  - {at: 1.247379, do: abandon, volumes: v4, for: 0.5099, repeat: {times: 2, every: 0.6668}}
  - {at: 1.401990, do: add_rack, pod: a/p0, servers: 2}
  - {at: 1.401990, do: retire, hosts: a/p0/r1}
