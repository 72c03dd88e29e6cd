schema: 1
name: acceptance-flapping-rack-fail-back
summary: A rack's uplink flaps until its leases have moved, and then all of them are handed back at once.
# Roofline: 8,000 handovers are 1,800 datagrams at that rack, 0.15 s.
seed: 105
duration_s: 46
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
volume_sets:
  moved: {replica_in: a/p0/r0}
events:
  - {at: 1, do: partition, sides: [a/p0/r0, rest], for: 0.7, repeat: {times: 4, every: 1.3}}
  - {at: 7, do: partition, sides: [a/p0/r0, rest], for: 8}
  - {at: 16, do: partition, sides: [a/p0/r0, rest], for: 12}
  - {at: 34, do: handover, volumes: moved, to: first_primary}
