schema: 1
name: machines-outage-series
summary: After a steady period, a rack is drained, a rack and then a pod are cut off, and a rack loses power.
seed: 35
start: warm
duration_s: 100
topology:
  zones:
    - name: a
      pods:
        - {count: 3, racks: [18, 18, 18, 18, 18, 18]}
  acceptors_per_rack: 2
  vms: 4800
  rtt_ms: {rack: 0, pod: 0, zone: 0, region: 0}
volumes:
  count: 160000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 0.9, other_pod: 0.1, other_zone: 0, peers: 0}
  ids:
    - {weight: 1.0, shape: "vol-0{hex:16}"}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  replica_poll_s: 3
  vm_per_s: 4800
  zipf: 1.0
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  timeout_ms: 500
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 8, delete_per_s: 8, handover_per_s: 8}
events:
  - {at: 15, do: drain, hosts: a/p2/r4, over: 0}
  - {at: 25, do: partition, sides: [a/p0/r0, rest], for: 16}
  - {at: 52, do: partition, sides: [a/p1, rest], for: 16}
  - {at: 82, do: power_off, hosts: a/p2/r1}
expect:
  always: [no_overlap, stops_first, restart_wait, survives_minority, grant_in_5s, release_at_once, lookup_not_stale]
full_scale:
  topology:
    zones:
      - name: a
        pods:
          - {count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}
    vms: 60000
  volumes: {count: 2000000}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
