schema: 1
name: acceptance-rack-power-loss-random-cells
summary: The same power loss, with IDs that were generated without their racks.
# Roofline: 40,000 takeovers over 13,000 pairs are 7,800 datagrams per rack, 0.13 s.
seed: 102
duration_s: 20
topology:
  zones: [{name: a, pods: [{count: 1, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
  vms: 12000
  rtt_ms: {rack: 0.1, pod: 2.5, zone: 2.5, region: 2.5}
  bottleneck: {per: rack, packets_per_s: 60000, queue_ms: 200}
volumes:
  count: 400000
  random_cell_share: 1
  skew: {sigma: 0.5, max_x_mean: 4}
clocks: {drift: uniform, ppm: 100}
lookups:
  vm_per_s: 12000
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 20, delete_per_s: 20, handover_per_s: 20}
events:
  - {at: 1, do: power_off, hosts: a/p0/r3, for: 15}
