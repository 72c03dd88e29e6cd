schema: 1
name: acceptance-overload-lookups
summary: VMs offer half, once and twice the lookups that the bottlenecks can carry, and from 8 to 20 s ten times.
# Roofline: 6 racks with 1,700 spare datagrams a second carry 5,000 lookups of 2 datagrams. There are too many
# VM hosts for large batches, and no retries, so the load ends with the surge.
seed: 113
duration_s: 30
topology:
  zones: [{name: a, pods: [{count: 1, racks: [16, 16, 16, 16, 16, 16]}]}]
  vms: 1000
  vms_per_host: 10
  rtt_ms: {rack: 0.1, pod: 2.5, zone: 2.5, region: 2.5}
  bottleneck: {per: rack, packets_per_s: 2000, queue_ms: 200}
volumes:
  count: 48000
  random_cell_share: 0.3
  skew: {sigma: 0.5, max_x_mean: 4}
clocks: {drift: uniform, ppm: 100}
lookups: {vm_per_s: 500}
events:
  - {at: 2, do: lookup_surge, x: 4, for: 2}
  - {at: 4, do: lookup_surge, x: 9, for: 2}
  - {at: 6, do: lookup_surge, x: 19, for: 2}
  - {at: 8, do: lookup_surge, x: 99, for: 12}
