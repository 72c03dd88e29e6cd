schema: 1
name: random-70360686
summary: Two servers release within 14 ms, and neither knows of the other.
seed: 70360686
start: warm
duration_s: 15.518
timing: {lease_s: 3, renew_s: 1}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes: {count: 12, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
events:
  - {at: 3.074464, do: handover, volumes: all, to: other_replica, over: 0, repeat: {times: 5, every: 0.0133}}
