schema: 1
name: blocked-attempt-outlasts-delay
summary: A standby has an exhausted attempt, and a round trip from a delay that is over.
seed: 200913329
start: warm
duration_s: 8.721
timing: {lease_s: 0.5, renew_s: 0.15}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes: {count: 6, candidates: 2, generations: false, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 0.125}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h3: {cell_of: v2, part: minority}
  h5: {holder_of: v4}
  h7: {holder_of: v6}
volume_sets:
  v1: {hot: true}
  v2: {hot: true}
  v4: {hot: true}
  v6: {hot: true}
  v9: {share: 0.5}
events:
  - {at: 1.043712, do: handover, volumes: v1, to: other_replica, over: 0.5}
  - {at: 0.434284, do: partition, sides: [h3, h5], for: 0.7544}
  - {at: 1.043721, do: hold, from: all, to: h7, both_ways: false, max_packets: 1000, for: 1.0732}
  - {at: 2.696173, do: handover, volumes: v9, to: first_primary, over: 0.5}
  - {at: 0.734066, do: link, from: a/p0/r0, to: all, both_ways: true, delay_ms: [0, 1500], for: 0.5703}
