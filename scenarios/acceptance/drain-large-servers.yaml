schema: 1
name: acceptance-drain-large-servers
summary: Three servers with 10,000 leases each are drained at once.
# Roofline: a drained host with an acceptor passes 2,200 datagrams, 0.16 s.
seed: 106
duration_s: 14
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 3, 3, 3, 3, 3]}]}]
  vms: 600
  rtt_ms: {rack: 0.1, pod: 2.5, zone: 2.5, region: 2.5}
  bottleneck: {per: host, packets_per_s: 14000, queue_ms: 200}
volumes:
  count: 180000
  random_cell_share: 0.3
clocks: {drift: uniform, ppm: 100}
lookups:
  vm_per_s: 600
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 4, delete_per_s: 4, handover_per_s: 4}
events:
  - {at: 2, do: drain, hosts: a/p0/r0}
