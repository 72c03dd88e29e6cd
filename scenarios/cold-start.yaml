schema: 1
name: cold-start
summary: The whole fleet boots within five seconds, except for one rack.
seed: 19
start: cold
duration_s: 35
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
host_sets:
  early: {except: [a/p0/r0]}
events:
  - {at: 1, do: boot, hosts: early, spread: 5}
  - {at: 24, do: boot, hosts: a/p0/r0}
expect:
  checkpoints:
    - {promise: grant_in_5s, volumes: all, from: 0, at: 22}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 60000
  volumes: {count: 2000000, secondary: {same_pod: 0.9, other_pod: 0.1}}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
