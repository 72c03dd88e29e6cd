schema: 1
name: attempt-keeps-needed-member
summary: The first waiter reaches only a minority, which the next one needs.
seed: 405014201
start: warm
duration_s: 32.316
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 2, racks: [2, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 20}
volumes: {count: 12, candidates: 7, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
host_sets:
  h5: {share: 0.5}
  h6: {share: 0.5}
events:
  - {at: 2.479116, do: partition, sides: [h5, rest], for: 3.2911}
  - {at: 1.150789, do: hold, from: h6, to: a/p1/r1, both_ways: false, max_packets: 1000, for: 3.9603}
