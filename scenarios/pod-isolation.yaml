schema: 1
name: pod-isolation
summary: A pod is cut off, and keeps failing over and handing over inside.
seed: 13
start: warm
duration_s: 45
topology:
  zones: [{name: a, pods: [{count: 3, racks: [4, 4, 4, 4]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 4000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 0.8, other_pod: 0.2}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
volume_sets:
  inside: {both_replicas_in: a/p0}
events:
  - {at: 2, do: partition, sides: [a/p0, rest], for: 35}
  - {at: 6, do: power_off, hosts: a/p0/r0, for: 20}
  - {at: 24, do: handover, volumes: inside, over: 2}
expect:
  checkpoints:
    - {promise: grant_in_5s, volumes: inside, from: 2, at: 22}
    - {promise: release_at_once, volumes: inside, from: 24, at: 28}
