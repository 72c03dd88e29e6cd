schema: 1
name: hot-volume-churn
summary: Hot volumes are handed over, released, remirrored and recreated many times under a lookup surge.
seed: 20
start: warm
duration_s: 40
topology:
  zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 4000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 1.0}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 20, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 400}
volume_sets:
  hot: {hot: true}
  abandoned: {count: 100, hot: false}
events:
  - {at: 1, do: lookup_surge, volumes: hot, x: 5, for: 35}
  - {at: 1, do: handover, volumes: hot, repeat: {times: 100, every: 0.1}}
  - {at: 2, do: abandon, volumes: abandoned, for: 20}
  - {at: 12, do: release, volumes: hot, repeat: {times: 10, every: 0.5}}
  - {at: 12.2, do: acquire, volumes: hot, by: both, repeat: {times: 10, every: 0.5}}
  - {at: 18, do: remirror, volumes: hot, old_replica_asks_for: 2, repeat: {times: 4, every: 1}}
  - {at: 18.5, do: handover, volumes: hot, repeat: {times: 4, every: 1}}
  - {at: 24, do: recreate, volumes: hot, gap_ms: [0, 100], repeat: {times: 20, every: 0.3}}
  - {at: 31, do: create, share: 0.25, for: 3}
  - {at: 32, do: drain, hosts: a/p0/r0}
  - {at: 36, do: handover, volumes: all, to: first_primary}
