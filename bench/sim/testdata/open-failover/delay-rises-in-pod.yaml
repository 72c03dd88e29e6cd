schema: 1
name: random-205117
summary: The delay in the whole pod rises at once to about the failover timeout.
seed: 205117
start: warm
duration_s: 40.385
timing: {lease_s: 10, renew_s: 3, failover_timeout_s: 0.3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 3, 3, 3]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 20}
volumes: {count: 2, candidates: 2, generations: true, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
events:
  - {at: 1.872313, do: link, from: a/p0, to: all, both_ways: false, delay_ms: [200, 230], for: 2.4262}
