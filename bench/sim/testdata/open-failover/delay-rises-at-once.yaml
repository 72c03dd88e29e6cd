schema: 1
name: random-117863
summary: The round trip of a holder rises at once to about its failover timeout.
seed: 117863
start: warm
duration_s: 31.953
timing: {lease_s: 10, renew_s: 3, failover_timeout_s: 0.3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 3, 3, 3]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 2}
volumes: {count: 2, candidates: 3, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h1: {busiest: 1}
events:
  - {at: 15.953170, do: link, from: h1, to: rest, both_ways: true, delay_ms: [200, 230]}
