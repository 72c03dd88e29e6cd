schema: 1
name: transfer-target-unreachable
summary: The target of a transfer is unreachable, and the other standbys compete.
seed: 145965
start: warm
duration_s: 72.361
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 2, racks: [2, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 40}
volumes: {count: 2, candidates: 7, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h3: {cell_of: v2, part: all}
  h7: {count: 1, other_replica_of: v6}
volume_sets:
  v1: {hot: true}
  v2: {replica_in: a/p0/r1}
  v5: {hot: true}
  v6: {count: 1}
events:
  - {at: 7.134121, do: partition, sides: [a/p1/r0, rest], for: 24.4935}
  - {at: 7.308213, do: handover, volumes: v1, to: first_primary, over: 0, repeat: {times: 6, every: 0.3104}}
  - {at: 6.843957, do: link, from: all, to: h3, both_ways: false, delay_ms: [0, 45.0], duplicate: 0.5, duplicate_delay_ms: [0, 500], for: 23.7378, repeat: {times: 4, every: 23.9121}}
  - {at: 2.684083, do: release, volumes: v5}
  - {at: 2.684283, do: acquire, volumes: v5, by: both}
  - {at: 3.502515, do: kill, hosts: h7, for: 42.3582}
