# The scenario of `make demo`. It is small enough for two cores.
schema: 1
name: demo
summary: A rack loses power, its volumes fail over to their secondaries in under a second, and the rack returns.
seed: 1
start: warm
duration_s: 20
timing: {failover_timeout_s: 0.45}
topology:
  zones:
    - name: a
      pods:
        - {count: 1, racks: [8, 8, 8, 8, 8]}
  vms: 600
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 20000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 1.0}
  ids:
    - {weight: 1.0, shape: "vol-0{hex:16}"}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  replica_poll_s: 3
  vm_per_s: 600
  zipf: 1.0
  hot: {keys: 5, share: 0.1}
  timeout_ms: 500
  retry: {after_ms: 250, backoff: 2, limit: 2}
host_sets:
  rack-0: {in: a/p0/r0}
events:
  - {at: 3, do: power_off, hosts: rack-0, for: 14}
expect:
  always: [no_overlap, stops_first, restart_wait, survives_minority, grant_in_5s, release_at_once, lookup_not_stale]
