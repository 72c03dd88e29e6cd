schema: 1
name: acceptance-slow-minority
summary: One rack is short of CPU and another has long delays, during a takeover and then a drain.
# The failed servers have no acceptor, so at most two members of a cell are faulty.
# Roofline: 8,000 handovers are 1,100 datagrams at the drained rack, 0.1 s.
seed: 111
duration_s: 30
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
host_sets:
  acceptors: {cell_of: all}
  failed: {in: a/p0/r0, except: acceptors}
events:
  - {at: 1, do: cpu_limit, hosts: a/p0/r1, cores: 0.05}
  - {at: 1, do: link, from: a/p0/r2, to: rest, both_ways: true, delay_ms: [150, 240]}
  - {at: 3, do: power_off, hosts: failed}
  - {at: 19, do: drain, hosts: a/p0/r5, forced: true} # The slow standbys would not confirm in time.
