schema: 1
name: random-219319
summary: Four candidates compete while two members are very slow.
seed: 219319
start: cold
duration_s: 32.125
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 3, 3, 3]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 40}
volumes: {count: 3, candidates: 4, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h2: {cell_of: v1, part: minority}
volume_sets:
  v1: {hot: true}
events:
  - {at: 0, do: boot, hosts: all, spread: 1}
  - {at: 5.410393, do: link, from: rest, to: h2, both_ways: false, loss: 0.1000, duplicate: 0.5, duplicate_delay_ms: [0, 15000], kbit_s: 8, queue_ms: 2000}
