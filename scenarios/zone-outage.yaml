schema: 1
name: zone-outage
summary: One of three distant, uneven zones returns from a power loss with empty disks, and then all three are cut apart.
seed: 101
start: warm
duration_s: 75
topology:
  zones:
    - {name: a, pods: [{count: 2, racks: [10, 6, 4]}]}
    - {name: b, pods: [{count: 1, racks: [12, 8, 3, 1]}]}
    - {name: c, pods: [{count: 1, racks: [5, 5]}]}
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.3, zone: 1, region: 60}
volumes:
  count: 4000
  skew: {sigma: 0.8, max_x_mean: 6}
  secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25, peers: 8}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
events:
  - {at: 3, do: power_off, hosts: b, for: 20, spread: 2, wipe_disk: true, wall_step_s: [-86400, 86400]}
  - {at: 40, do: partition, sides: each_zone, for: 15}
  - {at: 56, do: handover, volumes: all, to: first_primary, over: 5}
expect:
  checkpoints:
    - {promise: grant_in_5s, volumes: all, from: 55, at: 75}
