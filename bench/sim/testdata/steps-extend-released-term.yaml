schema: 1
name: steps-extend-released-term
summary: A path carries the steps of a group, but not the release of one of its short terms.
seed: 307000475
start: warm
duration_s: 35.054
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 3, 3, 3]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 20}
volumes: {count: 12, candidates: 3, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
host_sets:
  h5: {count: 1, other_replica_of: v4}
volume_sets:
  v4: {hot: true}
events:
  - {at: 2.565851, do: link, from: h5, to: rest, both_ways: true, delay_ms: [0, 45.0], max_packet_bytes: 140, for: 9.3423, repeat: {times: 5, every: 16.1384}}
