schema: 1
name: acceptance-takeover-2-candidates
summary: A rack loses power, with 2 candidates per volume. Compare the lag with that of 8.
# Roofline: 8,000 takeovers over 2,600 pairs are 1,600 datagrams per rack, 0.13 s.
seed: 112
duration_s: 18
topology:
  zones: [{name: a, pods: [{count: 1, racks: [16, 16, 16, 16, 16, 16, 16, 16, 16, 16]}]}]
  vms: 2400
  rtt_ms: {rack: 0.1, pod: 2.5, zone: 2.5, region: 2.5}
  bottleneck: {per: rack, packets_per_s: 12000, queue_ms: 200}
volumes:
  count: 80000
  random_cell_share: 0.3
  skew: {sigma: 0.5, max_x_mean: 4}
  candidates: 2
clocks: {drift: uniform, ppm: 100}
lookups:
  vm_per_s: 2400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 4, delete_per_s: 4, handover_per_s: 4}
events:
  - {at: 2, do: power_off, hosts: a/p0/r0}
