schema: 1
name: large-fleet
summary: One server in 40 loses power at once. At full scale, 1,000 of 40,000 servers fail.
seed: 26
start: warm
duration_s: 20
topology:
  zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
  vms: 60000
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 2000000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 0.9, other_pod: 0.1}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  vm_per_s: 60000
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
host_sets:
  failing: {share: 0.025}
volume_sets:
  expiring: {held_in: failing}
events:
  - {at: 4, do: power_off, hosts: failing}
expect:
  checkpoints:
    - {promise: grant_in_5s, volumes: expiring, from: 4, at: 19.5}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 50, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 600000
  volumes: {count: 20000000}
  lookups: {vm_per_s: 600000}
  churn: {create_per_s: 1000, delete_per_s: 1000, handover_per_s: 1000}
