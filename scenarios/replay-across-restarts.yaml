schema: 1
name: replay-across-restarts
summary: Recorded and buffered packets arrive after their senders and receivers have restarted.
seed: 17
start: warm
duration_s: 55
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
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
volume_sets:
  moved: {share: 0.3}
events:
  - {at: 1, do: replay, hosts: all, record_for: 6, deliver_after: [5, 35]}
  - {at: 2, do: handover, volumes: moved, over: 1, repeat: {times: 2, every: 2}}
  - {at: 5, do: hold, from: a/p0/r1, to: all, max_packets: 2000, for: 17}
  - {at: 8, do: power_off, hosts: all, spread: 1, for: 1}
  - {at: 26, do: handover, volumes: moved, over: 5}
  - {at: 30, do: kill, hosts: a/p0/r0, for: 0.5}
