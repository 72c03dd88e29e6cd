schema: 1
name: acceptance-fleet-reelection-lookup-surge
summary: Every lease is elected again at once, while VMs make 11 times their usual lookups and retry.
# Roofline: 80,000 elections are 3,500 datagrams per rack. Unbatched first attempts of lookups use 44% of a bottleneck, so 0.5 s.
seed: 110
duration_s: 24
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
  vm_per_s: 1200
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 4, delete_per_s: 4, handover_per_s: 4}
events:
  - {at: 1, do: kill, hosts: all, for: 0.5}
  - {at: 9, do: lookup_surge, x: 10, for: 9}
