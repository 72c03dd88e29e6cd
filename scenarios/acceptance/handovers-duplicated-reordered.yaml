schema: 1
name: acceptance-handovers-duplicated-reordered
summary: 400 handovers a second, while every link duplicates and reorders datagrams.
# Roofline: unbatched, at 25 datagrams each, the handovers and their duplicates use 18% of a bottleneck. Four one-way delays take up to 0.17 s.
seed: 107
duration_s: 15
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
churn: {create_per_s: 4, delete_per_s: 4, handover_per_s: 400}
events:
  - {at: 1, do: link, from: all, to: all, delay_ms: [0, 40], duplicate: 0.2, duplicate_delay_ms: [0, 500]}
