schema: 1
name: acceptance-fleet-reelection-low-bandwidth
summary: The same two elections of every lease, on links of 4 Mbit/s.
# Roofline: 32,000 elections make the mean acceptor send 360 kB, 0.7 s.
seed: 109
duration_s: 38
topology:
  zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8, 8, 8]}]}]
  vms: 600
  rtt_ms: {rack: 0.1, pod: 2.5, zone: 2.5, region: 2.5}
volumes:
  count: 32000
  random_cell_share: 0.3
  skew: {sigma: 0.5, max_x_mean: 4}
clocks: {drift: uniform, ppm: 100}
lookups:
  vm_per_s: 600
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 4, delete_per_s: 4, handover_per_s: 4}
events:
  - {at: 0, do: link, from: all, to: all, both_ways: true, kbit_s: 4000, queue_ms: 200}
  - {at: 1, do: partition, sides: each_rack, for: 11}
  - {at: 20, do: kill, hosts: all, for: 0.5}
