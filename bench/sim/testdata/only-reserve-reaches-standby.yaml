schema: 1
name: only-reserve-reaches-standby
summary: The only member that had the release and could reach the standby was in reserve.
seed: 5557
start: warm
duration_s: 49.745
timing: {lease_s: 10, renew_s: 1}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 2}
volumes: {count: 12, candidates: 3, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 0, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h4: {cell_of: all, part: minority}
  h5: {share: 0.5}
volume_sets:
  v1: {hot: true}
  v2: {replica_in: a/p0/r1}
events:
  - {at: 10.560046, do: recreate, volumes: v1, gap_ms: [0, 200]}
  - {at: 13.362991, do: handover, volumes: v2, to: other_replica, over: 0.5}
  - {at: 13.516569, do: partition, sides: [h4, h5], for: 1.4101}
