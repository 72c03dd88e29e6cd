schema: 1
name: clock-faults
summary: Holders run 1% slow and acceptors 1% fast, then the reverse, while wall clocks step.
seed: 18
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
  probes: {count: 50}
host_sets:
  acceptors: {cell_of: probes, part: all}
  others: {except: [acceptors]}
events:
  - {at: 0, do: clock_rate, hosts: acceptors, ppm: 10000}
  - {at: 0, do: clock_rate, hosts: others, ppm: -10000}
  - {at: 1, do: wall_step, hosts: all, by_s: [-86400, 86400], spread: 5, repeat: {times: 9, every: 5}}
  - {at: 5, do: partition, sides: [a/p0/r0, rest], for: 16}
  - {at: 25, do: clock_rate, hosts: acceptors, ppm: -10000}
  - {at: 25, do: clock_rate, hosts: others, ppm: 10000}
  - {at: 30, do: power_off, hosts: a/p0/r1, for: 16, wall_step_s: [-3600, 3600]}
