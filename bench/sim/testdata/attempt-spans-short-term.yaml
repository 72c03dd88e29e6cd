schema: 1
name: attempt-spans-short-term
summary: A rival with delayed replies proposed on promises from before a short term, and kept prolonging its records.
seed: 43044804
start: warm
duration_s: 8.712
timing: {lease_s: 0.5, renew_s: 0.15}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 1}
volumes: {count: 12, candidates: 4, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {cell_of: v1, part: majority}
  h4: {count: 1, other_replica_of: v3}
  h6: {cell_of: v5, part: all}
  h8: {holder_of: v7}
  h9: {count: 1}
volume_sets:
  v1: {share: 0.5}
  v3: {hot: true}
  v5: {count: 1}
  v7: {hot: true}
events:
  - {at: 1.150599, do: handover, volumes: all, to: other_replica, over: 0.002}
  - {at: 1.617721, do: link, from: all, to: a/p0/r0, both_ways: false, delay_ms: [0, 1500]}
  - {at: 1.232135, do: kill, hosts: h2, for: 0.0689}
  - {at: 1.763369, do: create, share: 1}
  - {at: 2.097385, do: partition, sides: [h4, a/p0], for: 0.0730}
  - {at: 0.584549, do: drain, forced: true, hosts: h6, repeat: {times: 5, every: 0.0551}}
  - {at: 1.301303, do: link, from: a/p0/r0, to: h8, both_ways: true, loss: 0.3, spread: 0.5093, for: 0.3343}
  - {at: 1.255441, do: handover, volumes: all, to: other_replica, over: 0.5}
  - {at: 1.237449, do: rolling_restart, hosts: all, batch: rack, every: 0.4831, down: [0, 0.0095], drain: true}
  - {at: 1.763903, do: replay, hosts: h9, record_for: 0.3014, deliver_after: [0.1109, 0.1109]}
