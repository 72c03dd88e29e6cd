schema: 1
name: replace-rack-in-fleet
summary: One of 50 racks is destroyed, and its acceptors are replaced. At full scale, the fleet holds 2 million leases.
seed: 27
start: warm
duration_s: 90
topology:
  zones: [{name: a, pods: [{count: 5, racks: [2, 2, 2, 2, 2, 2, 2, 2, 2, 2]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 20000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 0.9, other_pod: 0.1}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
events:
  - {at: 1, do: power_off, hosts: a/p0/r0}
  - {at: 15, do: add_rack, pod: a/p0, servers: 2}
  - {at: 15, do: retire, hosts: a/p0/r0}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 60000
  volumes: {count: 2000000}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
  events:
    - {at: 1, do: power_off, hosts: a/p0/r0}
    - {at: 15, do: add_rack, pod: a/p0, servers: 80}
    - {at: 15, do: retire, hosts: a/p0/r0}
