schema: 1
name: slow-links
summary: Long and reordering delays, narrow links, a small MTU and dead flows.
seed: 15
start: warm
duration_s: 60
topology:
  zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 4000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 1.0}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
events:
  - {at: 2, do: link, from: all, to: all, delay_ms: [150, 240], duplicate: 0.05, duplicate_delay_ms: [0, 500], for: 25}
  - {at: 4, do: kill, hosts: a/p0/r0, for: 20}
  - {at: 30, do: link, from: a/p0/r1, to: rest, both_ways: true, kbit_s: 1000, queue_ms: 40, for: 20}
  - {at: 30, do: link, from: a/p0/r2, to: rest, both_ways: true, kbit_s: 16, queue_ms: 3000, for: 20}
  - {at: 30, do: link, from: a/p0/r3, to: rest, max_packet_bytes: 600, for: 20}
  - {at: 30, do: link, from: a/p0/r4, to: rest, loss: 1, flow_share: 0.2, for: 20}
  - {at: 30, do: link, from: a/p0/r5, to: rest, corrupt: 0.02, for: 20}
