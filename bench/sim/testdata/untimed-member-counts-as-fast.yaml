schema: 1
name: untimed-member-counts-as-fast
summary: An attempt must not rely on a member whose replies take seconds while two others are healthy.
seed: 51032861
start: warm
duration_s: 66.870
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: c, pods: [{count: 1, racks: [1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 40}
volumes: {count: 600, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {holder_of: v1}
  h9: {cell_of: v8, part: minority}
  h11: {count: 1, other_replica_of: v10}
volume_sets:
  v1: {replica_in: a/p0/r1}
  v7: {share: 0.5}
  v8: {count: 1}
  v10: {held_in: a/p0/r0}
events:
  - {at: 7.230701, do: pause, hosts: h2, clock: runs, for: 1.5467, repeat: {times: 3, every: 1.5607}}
  - {at: 14.819064, do: handover, volumes: v7, to: other_replica, over: 0, repeat: {times: 3, every: 0.3466}}
  - {at: 7.230701, do: replay, hosts: h9, record_for: 0.0434, deliver_after: [2.1196, 2.1196]}
  - {at: 5.055766, do: link, from: h11, to: rest, both_ways: false, delay_ms: [0, 12000], for: 35.3146}
