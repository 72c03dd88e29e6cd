schema: 1
name: backoff-after-extreme-delay
summary: A handover follows just after a link with delays of up to 12 s has recovered.
seed: 573298
start: warm
duration_s: 49.952
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 20}
volumes: {count: 6, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {cell_of: v1, part: all}
volume_sets:
  v1: {hot: true}
  v3: {share: 0.5}
  v5: {count: 1}
events:
  - {at: 7.603852, do: link, from: rest, to: h2, both_ways: true, delay_ms: [0, 12000], duplicate: 0.5, duplicate_delay_ms: [0, 15000], for: 13.5275}
  - {at: 21.131375, do: handover, volumes: v3, to: other_replica, over: 0}
  - {at: 15.412583, do: release, volumes: v5}
  - {at: 15.412583, do: acquire, volumes: v5, by: both}
