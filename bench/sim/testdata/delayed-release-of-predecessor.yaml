schema: 1
name: delayed-release-of-predecessor
summary: A successor releases before its predecessor's release has reached the cell, so both yield.
seed: 904225
start: warm
duration_s: 9.719
timing: {lease_s: 0.5, renew_s: 0.15}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 1}
volumes: {count: 100, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {cell_of: v1, part: all}
  h3: {busiest: 1}
volume_sets:
  v1: {replica_in: a/p0/r1}
events:
  - {at: 0.337018, do: partition, sides: [h2, rest], for: 0.2886}
  - {at: 0.590278, do: link, from: h3, to: all, both_ways: true, loss: 0.5, max_packet_bytes: 1280, for: 0.9039}
  - {at: 1.663856, do: add_rack, pod: a/p0, servers: 2}
  - {at: 1.663856, do: retire, hosts: a/p0/r1}
  - {at: 0.622670, do: handover, volumes: all, to: other_replica, over: 0, repeat: {times: 3, every: 0.1010}}
