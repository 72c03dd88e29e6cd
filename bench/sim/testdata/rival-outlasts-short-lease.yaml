schema: 1
name: rival-outlasts-short-lease
summary: A cut-off rival's first grant was as long as the whole lease, and kept the holder from replacing a member.
seed: 30037122
start: warm
duration_s: 8.617
timing: {lease_s: 0.5, renew_s: 0.15}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes: {count: 6, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h11: {cell_of: v10, part: minority}
volume_sets:
  v10: {hot: true}
events:
  - {at: 2.077681, do: partition, sides: [h11, rest], for: 0.5146}
  - {at: 1.050671, do: partition, sides: [a/p0/r1, rest], for: 0.4212, repeat: {times: 6, every: 0.4830}}
  - {at: 0.176632, do: kill, hosts: a/p0, for: 0.7215}
