schema: 1
name: replace-rack
summary: A dead rack is replaced while another rack is cut off and returns with the old map.
seed: 21
start: warm
duration_s: 65
topology:
  zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 4000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 1.0}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
events:
  - {at: 1, do: power_off, hosts: a/p0/r0}
  - {at: 2, do: retire, hosts: a/p0/r0}
  - {at: 2, do: partition, sides: [a/p0/r1, rest], for: 20}
  - {at: 4, do: add_rack, pod: a/p0, servers: 8}
