schema: 1
name: dense-servers
summary: With 2,000 primaries per server, a rack loses power and another is drained. At full scale there are 8 million volumes.
seed: 28
start: warm
duration_s: 24
topology:
  zones: [{name: a, pods: [{count: 5, racks: [4, 4, 4, 4, 4, 4, 4, 4, 4, 4]}]}]
  vms: 1200
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 400000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 0.9, other_pod: 0.1}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  vm_per_s: 1200
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 10, delete_per_s: 10, handover_per_s: 10}
volume_sets:
  expiring: {held_in: a/p0/r3}
events:
  - {at: 2, do: power_off, hosts: a/p0/r3}
  - {at: 16, do: drain, hosts: a/p1/r6}
expect:
  checkpoints:
    - {promise: grant_in_5s, volumes: expiring, from: 2, at: 17.5}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 60000
  volumes: {count: 8000000}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
