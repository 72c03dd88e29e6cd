schema: 1
name: acceptance-rack-drain
summary: machines/rack-drain.yaml with the packet rate of one small machine per rack, and shorter.
# Roofline: 40,000 handovers are 5,700 datagrams at the drained rack, 0.1 s.
seed: 103
duration_s: 14
topology:
  zones: [{name: a, pods: [{count: 1, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
  vms: 12000
  rtt_ms: {rack: 0.1, pod: 2.5, zone: 2.5, region: 2.5}
  bottleneck: {per: rack, packets_per_s: 60000, queue_ms: 200}
volumes:
  count: 400000
  skew: {sigma: 0.5, max_x_mean: 4}
clocks: {drift: uniform, ppm: 100}
lookups:
  vm_per_s: 12000
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 20, delete_per_s: 20, handover_per_s: 20}
events:
  - {at: 2, do: drain, hosts: a/p0/r6}
