schema: 1
name: endless-renewal-before-grant
summary: Candidates compete amid dead flows, a flapping partition and a rolling restart.
seed: 100042978
start: warm
duration_s: 8.734
timing: {lease_s: 0.5, renew_s: 0.15}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 2}
volumes: {count: 6, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h1: {cell_of: all, part: majority}
  h6: {holder_of: v5}
  h8: {cell_of: v7, part: majority}
volume_sets:
  v5: {hot: true}
  v7: {count: 1}
events:
  - {at: 1.934160, do: rolling_restart, hosts: all, batch: rack, every: 0.2581, down: [0, 0.0071], drain: false}
  - {at: 1.626016, do: partition, sides: [h1, rest], for: 1.0343, repeat: {times: 5, every: 1.3660}}
  - {at: 0.197775, do: link, from: h6, to: rest, both_ways: true, loss: 1, flow_share: 0.3}
  - {at: 2.440334, do: kill, hosts: h8, for: 0.2518}
