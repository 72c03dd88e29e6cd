schema: 1
name: acceptance-overload-handovers
summary: From 2 to 14 s, servers are asked for ten times the handovers that the bottlenecks can carry.
# Roofline: 6 racks with 300 spare datagrams a second carry 3,000 handovers in full datagrams. A request for a
# volume without a holder has no effect, so at most 3,000 handovers remain at the end.
seed: 114
duration_s: 24
topology:
  zones: [{name: a, pods: [{count: 1, racks: [4, 4, 4, 4, 4, 4]}]}]
  vms: 40
  rtt_ms: {rack: 0.1, pod: 2.5, zone: 2.5, region: 2.5}
  bottleneck: {per: rack, packets_per_s: 400, queue_ms: 500}
volumes:
  count: 12000
  random_cell_share: 0.3
  skew: {sigma: 0.5, max_x_mean: 4}
clocks: {drift: uniform, ppm: 100}
lookups: {vm_per_s: 40}
volume_sets:
  moving: {count: 3000}
events:
  - {at: 2, do: handover, volumes: moving, over: 0.1, repeat: {times: 120, every: 0.1}}
# The load makes grants late. It must not cost a lease.
expect:
  always: [no_overlap, stops_first, restart_wait, survives_minority, lookup_not_stale]
