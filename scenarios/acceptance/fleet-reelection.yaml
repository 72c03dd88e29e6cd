schema: 1
name: acceptance-fleet-reelection
summary: Every lease is elected again at once, after a partition of all racks and then after a restart of all hosts.
# Roofline: 80,000 elections are 3,500 datagrams per rack, 0.3 s.
seed: 108
duration_s: 38
topology:
  zones: [{name: a, pods: [{count: 1, racks: [16, 16, 16, 16, 16, 16, 16, 16, 16, 16]}]}]
  vms: 2400
  rtt_ms: {rack: 0.1, pod: 2.5, zone: 2.5, region: 2.5}
  bottleneck: {per: rack, packets_per_s: 12000, queue_ms: 200}
volumes:
  count: 80000
  random_cell_share: 0.3
  skew: {sigma: 0.5, max_x_mean: 4}
clocks: {drift: uniform, ppm: 100}
lookups:
  vm_per_s: 2400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 4, delete_per_s: 4, handover_per_s: 4}
events:
  - {at: 1, do: partition, sides: each_rack, for: 11}
  - {at: 20, do: kill, hosts: all, for: 0.5}
