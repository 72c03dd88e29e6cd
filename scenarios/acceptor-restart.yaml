schema: 1
name: acceptor-restart
summary: Every acceptor restarts, rack by rack with no lease lost, and then all at once.
seed: 25
start: warm
duration_s: 120
topology:
  zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
  acceptors_per_rack: 3
volumes:
  count: 4000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 1.0}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
events:
  # In a fleet with several pods, each pod has its own rollout.
  - {at: 2, do: rolling_restart, hosts: a/p0, batch: rack, every: 15, down: 1, drain: true}
  - {at: 100, do: kill, hosts: all, for: 0.5}
expect:
  checkpoints:
    - {promise: grant_in_5s, volumes: all, from: 100, at: 116}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 60000
    acceptors_per_rack: 6
  volumes: {count: 2000000, secondary: {same_pod: 0.9, other_pod: 0.1}}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
  duration_s: 175
  events:
    - {at: 2, do: rolling_restart, hosts: a/p0, batch: rack, every: 15, down: 1, drain: true}
    - {at: 2, do: rolling_restart, hosts: a/p1, batch: rack, every: 15, down: 1, drain: true}
    - {at: 2, do: rolling_restart, hosts: a/p2, batch: rack, every: 15, down: 1, drain: true}
    - {at: 2, do: rolling_restart, hosts: a/p3, batch: rack, every: 15, down: 1, drain: true}
    - {at: 2, do: rolling_restart, hosts: a/p4, batch: rack, every: 15, down: 1, drain: true}
    - {at: 155, do: kill, hosts: all, for: 0.5}
  expect:
    checkpoints:
      - {promise: grant_in_5s, volumes: all, from: 155, at: 171}
