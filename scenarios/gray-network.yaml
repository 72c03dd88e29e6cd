schema: 1
name: gray-network
summary: A rack loses power amid corruption, late duplicates, replayed and held packets, and dead flows.
seed: 108
start: warm
duration_s: 60
topology:
  zones: [{name: a, pods: [{count: 1, racks: [16, 8, 8, 8, 8, 8, 8]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 8000
  skew: {sigma: 0.8, max_x_mean: 6}
  secondary: {same_pod: 1.0}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
events:
  - {at: 1, do: link, from: a/p0/r0, to: rest, both_ways: true, loss: 1, flow_share: 0.25, for: 25}
  - {at: 3, do: link, from: a/p0/r1, to: all, max_packet_bytes: 1280, for: 50}
  - {at: 3, do: link, from: all, to: all, corrupt: [0, 0.04], duplicate: 0.3, duplicate_delay_ms: [0, 15000], for: 50}
  - {at: 8, do: hold, hosts: a/p0/r2, max_packets: 200, for: 13}
  - {at: 10, do: replay, hosts: all, record_for: 6, deliver_after: [11, 30]}
  - {at: 30, do: power_off, hosts: a/p0/r4, for: 15}
