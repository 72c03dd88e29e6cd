schema: 1
name: contention-on-slow-links
summary: Eight candidates compete on links with a 460 ms round trip.
seed: 418901
start: warm
duration_s: 48.000
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: c, pods: [{count: 1, racks: [1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 20}
volumes: {count: 12, candidates: 8, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h6: {cell_of: v5, part: majority}
volume_sets:
  v5: {hot: true}
  v11: {replica_in: a/p0/r1}
events:
  - {at: 19.348079, do: link, from: h6, to: all, both_ways: true, delay_ms: [0, 230.0]}
  - {at: 19.348338, do: abandon, volumes: v11, for: 1.7973, repeat: {times: 2, every: 3.5471}}
  - {at: 10.589120, do: hold, from: b/p0/r0, to: rest, both_ways: false, max_packets: 5}
