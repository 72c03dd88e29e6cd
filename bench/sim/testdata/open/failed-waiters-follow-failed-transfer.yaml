schema: 1
name: random-800001054
summary: A transfer waits for a target that is cut off, and the standby then follows waiters that have just failed.
seed: 800001054
start: warm
duration_s: 38.000
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: c, pods: [{count: 1, racks: [1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 20}
volumes: {count: 3, candidates: 4, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
host_sets:
  h2: {count: 2}
  h4: {count: 1}
  h6: {cell_of: v5, part: majority}
volume_sets:
  v1: {hot: true}
  v3: {hot: true}
  v5: {held_in: a/p0/r0}
  v7: {count: 1}
events:
  - {at: 1.680479, do: remirror, volumes: v1, old_replica_asks_for: 0.0533}
  - {at: 1.883103, do: power_off, hosts: h2, wipe_disk: false, wall_step_s: [-0.625, 0.625], for: 10.5859}
  - {at: 1.417747, do: handover, volumes: v3, to: other_replica, over: 0.5}
  - {at: 5.874646, do: link, from: a/p0, to: all, both_ways: false, loss: 1, for: 17.3204}
  - {at: 9.167717, do: hold, from: h4, to: rest, both_ways: false, max_packets: 5, for: 0.0277}
  - {at: 1.680856, do: partition, sides: [h6, rest], for: 1.8498}
  - {at: 1.426768, do: handover, volumes: v7, to: first_primary, over: 0.5}
