schema: 1
name: silent-waiters-restart-delays
summary: Each crashed waiter restarted the delays of those behind it.
seed: 169454
start: warm
duration_s: 59.458
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 2, racks: [2, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 2}
volumes: {count: 12, candidates: 7, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {cell_of: v1, part: minority}
  h3: {cell_of: all, part: all}
volume_sets:
  v1: {hot: true}
  v7: {hot: true}
events:
  - {at: 8.814051, do: hold, from: all, to: all, both_ways: false, max_packets: 1}
  - {at: 1.626236, do: hold, from: h2, to: rest, both_ways: false, max_packets: 5, for: 3.3401}
  - {at: 4.966543, do: power_off, hosts: a/p1, wipe_disk: false, wall_step_s: [-1.25, 1.25], for: 27.9912}
  - {at: 9.047578, do: power_off, hosts: h3, wipe_disk: false, wall_step_s: [-1.25, 1.25], for: 0.0342}
  - {at: 5.679634, do: handover, volumes: v7, to: other_replica, over: 0.5}
