schema: 1
name: abandoned-term-gains-step
summary: An abandoned term's records gained the steps of its group on a slow path.
seed: 52501
start: warm
duration_s: 46.332
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 2}
volumes: {count: 12, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {count: 1, other_replica_of: v1}
volume_sets:
  v1: {hot: true}
  v7: {count: 1}
events:
  - {at: 1.489684, do: link, from: all, to: h2, both_ways: false, delay_ms: 600, for: 18.3419, repeat: {times: 2, every: 27.0235}}
  - {at: 3.540788, do: abandon, volumes: v7, for: 0.5686, repeat: {times: 4, every: 2.0795}}
