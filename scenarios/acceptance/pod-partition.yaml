schema: 1
name: acceptance-pod-partition
summary: A pod is cut off for longer than a lease, and the other two take over the volumes that they share with it.
# Roofline: 14,400 takeovers in two cells. A rack with a member of both passes 900 datagrams, 0.08 s.
seed: 104
duration_s: 24
topology:
  zones: [{name: a, pods: [{count: 3, racks: [16, 16, 16, 16, 16, 16]}]}]
  vms: 4320
  rtt_ms: {rack: 0.1, pod: 2.5, zone: 2.5, region: 2.5}
  bottleneck: {per: rack, packets_per_s: 12000, queue_ms: 200}
volumes:
  count: 144000
  random_cell_share: 0.3
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 0.7, other_pod: 0.3}
clocks: {drift: uniform, ppm: 100}
lookups:
  vm_per_s: 4320
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 8, delete_per_s: 8, handover_per_s: 8}
events:
  - {at: 2, do: partition, sides: [a/p0, rest], for: 16}
