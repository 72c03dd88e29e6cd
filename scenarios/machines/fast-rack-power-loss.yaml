schema: 1
name: machines-fast-rack-power-loss
summary: One pod with one 4-core machine per rack. A rack of servers with fast failover loses power, and later returns.
seed: 51
start: warm
duration_s: 50
timing: {failover_timeout_s: 0.45}
topology:
  zones:
    - name: a
      pods:
        - {count: 1, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}
  acceptors_per_rack: 2
  vms: 12000
  rtt_ms: {rack: 0, pod: 0, zone: 0, region: 0}
volumes:
  count: 400000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 1.0, other_pod: 0, other_zone: 0, peers: 0}
  ids:
    - {weight: 1.0, shape: "vol-0{hex:16}"}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  replica_poll_s: 3
  vm_per_s: 12000
  zipf: 1.0
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  timeout_ms: 500
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 20, delete_per_s: 20, handover_per_s: 20}
host_sets:
  rack: {in: a/p0/r3}
events:
  - {at: 8, do: power_off, hosts: rack, for: 22}
expect:
  always: [no_overlap, stops_first, restart_wait, survives_minority, grant_in_5s, release_at_once, lookup_not_stale]
full_scale:
  topology:
    zones:
      - name: a
        pods:
          - {count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}
    vms: 60000
  volumes:
    count: 2000000
    secondary: {same_pod: 0.9, other_pod: 0.1}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
