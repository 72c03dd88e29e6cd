schema: 1
name: renewal-round-misses-new-map
summary: A stalled renewal asked only the silent members, so nobody announced the final map.
seed: 29062
start: warm
duration_s: 75.919
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 2}
volumes: {count: 2, candidates: 3, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h1: {cell_of: all, part: majority}
events:
  - {at: 19.319378, do: add_rack, pod: a/p0, servers: 2}
  - {at: 19.319378, do: retire, hosts: a/p0/r1}
  - {at: 39.719428, do: kill, hosts: h1}
