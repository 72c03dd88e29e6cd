schema: 1
name: heavy-loss
summary: Every link loses half its packets, then a tenth, and a rack fails during each.
seed: 14
start: warm
duration_s: 60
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
  - {at: 2, do: link, from: all, to: all, loss: 0.5, for: 25}
  - {at: 4, do: kill, hosts: a/p0/r0, for: 15}
  - {at: 27, do: link, from: all, to: all, loss: 0.1, for: 28}
  - {at: 35, do: kill, hosts: a/p0/r1, for: 18}
