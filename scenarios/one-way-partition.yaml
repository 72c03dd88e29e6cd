schema: 1
name: one-way-partition
summary: One rack can send but not receive, then another can receive but not send.
seed: 11
start: warm
duration_s: 50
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
  - {at: 3, do: link, from: rest, to: a/p0/r0, loss: 1, for: 18}
  - {at: 26, do: link, from: a/p0/r1, to: rest, loss: 1, for: 18}
  # Two racks reach every acceptor elsewhere, but not each other.
  - {at: 10, do: partition, sides: [a/p0/r2, a/p0/r3], for: 10}
