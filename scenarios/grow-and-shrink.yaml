schema: 1
name: grow-and-shrink
summary: Racks are added and a rack and a pod are retired during loss, a rollout and a partition that cuts off the operator.
seed: 110
start: warm
duration_s: 140
topology:
  zones: [{name: a, pods: [{count: 3, racks: [4, 4, 4, 4, 4]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 4000
  skew: {sigma: 0.8, max_x_mean: 6}
  secondary: {same_pod: 0.8, other_pod: 0.2}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
volume_sets:
  some: {share: 0.1}
events:
  - {at: 1, do: add_rack, pod: a/p0, servers: 4, repeat: {times: 2, every: 5}}
  - {at: 2, do: link, from: all, to: all, loss: 0.05}
  - {at: 6, do: rolling_restart, hosts: a/p1, batch: rack, every: 14, down: 2, drain: true}
  - {at: 20, do: retire, hosts: a/p0/r0}
  - {at: 30, do: remirror, volumes: some, old_replica_asks_for: 20}
  - {at: 35, do: partition, sides: [a/p2, rest], for: 25}
  - {at: 45, do: recreate, volumes: some, gap_ms: 50}
  - {at: 70, do: retire, hosts: a/p2}
  - {at: 75, do: create, share: 0.1}
  - {at: 76, do: partition, sides: [a/p2, rest], for: 12}
