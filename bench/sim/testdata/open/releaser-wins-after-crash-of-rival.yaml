schema: 1
name: random-9102178
summary: A third candidate crashes during a handover, and the releaser wins again.
seed: 9102178
start: warm
duration_s: 56.121
timing: {lease_s: 10, renew_s: 3, failover_timeout_s: 0.3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 3
  rtt_ms: {rack: 0.1, pod: 100, zone: 100, region: 100}
volumes: {count: 12, candidates: 4, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 0, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h2: {count: 1, other_replica_of: v1}
  h4: {cell_of: v3, part: majority}
  h6: {holder_of: v5}
  h7: {count: 1}
  h8: {count: 2}
  h10: {holder_of: v9}
volume_sets:
  v1: {hot: true}
  v3: {replica_in: a/p0/r1}
  v5: {hot: true}
  v9: {hot: true}
events:
  - {at: 9.640661, do: drain, hosts: h2}
  - {at: 4.250063, do: drain, hosts: h4}
  - {at: 9.507424, do: partition, sides: [h6, h7], for: 2.7109}
  - {at: 19.612398, do: kill, hosts: h8, release_on_restart: true, spread: 2.9705, for: 2.4745}
  - {at: 2.391180, do: power_off, hosts: h10, wipe_disk: true, wall_step_s: [-0.625, 0.625], spread: 0.5122, for: 3.6557}
  - {at: 0.706010, do: add_rack, pod: a/p0, servers: 2}
