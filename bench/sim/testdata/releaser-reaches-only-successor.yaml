schema: 1
name: random-70570058
summary: A partitioned holder releases to the one standby that it reaches, which releases again at once.
seed: 70570058
start: warm
duration_s: 48.340
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 20}
volumes: {count: 6, candidates: 5, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h10: {holder_of: v9}
  h12: {cell_of: v11, part: all}
volume_sets:
  v9: {hot: true}
  v11: {hot: true}
events:
  - {at: 0.897654, do: partition, sides: [h10, h12], for: 13.4401, repeat: {times: 2, every: 14.4534}}
