schema: 1
name: new-collector-misses-cell-change
summary: A term joins a new collector just before its cell changes, and then its monitor retires.
seed: 9100048
start: warm
duration_s: 127.770
timing: {lease_s: 20, renew_s: 2.5, failover_timeout_s: 1}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 40}
volumes: {count: 6, candidates: 3, generations: false, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h3: {count: 1, other_replica_of: all}
  h5: {count: 1, other_replica_of: v4}
  h7: {cell_of: v6, part: majority}
volume_sets:
  v1: {share: 0.5}
  v2: {replica_in: a/p0/r1}
  v4: {hot: true}
  v6: {share: 0.5}
events:
  - {at: 15.760436, do: kill, hosts: a/p0/r0, release_on_restart: false, for: 0.6059}
  - {at: 0.248976, do: release, volumes: v1}
  - {at: 0.284784, do: acquire, volumes: v1, by: both}
  - {at: 7.336905, do: power_off, hosts: a/p0/r1, wipe_disk: false, wall_step_s: [-3600, 3600], for: 1.3909}
  - {at: 19.260436, do: handover, volumes: v2, to: other_replica, over: 0}
  - {at: 0.258420, do: pause, hosts: h3, clock: stops, in_model: false, for: 0.7598}
  - {at: 20.491430, do: hold, from: h7, to: h5, both_ways: true, max_packets: 1000, for: 1.6468}
  - {at: 20.069657, do: add_rack, pod: a/p0, servers: 2}
  - {at: 20.069657, do: retire, hosts: a/p0/r1}
