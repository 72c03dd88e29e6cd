schema: 1
name: failover-short-faults
summary: No term may end in pauses and partitions of 300 ms, at 5% loss, or with a dead path out of 32.
seed: 206
duration_s: 35
timing: {failover_timeout_s: 0.45}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8, 8, 8, 8, 8]}]}]
  vms: 1200
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 8000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 0.9, other_pod: 0.1}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  vm_per_s: 600
  hot: {keys: 5, share: 0.1}
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 5, delete_per_s: 5, handover_per_s: 5}
host_sets:
  some: {share: 0.2}
events:
  - {at: 1, do: pause, hosts: some, for: 0.3, spread: 2}
  - {at: 5, do: pause, hosts: a/p0/r1, for: 0.3}
  - {at: 8, do: partition, sides: [some, rest], for: 0.3, spread: 2}
  - {at: 12, do: partition, sides: [a/p0/r3, rest], for: 0.3}
  - {at: 14, do: partition, sides: each_rack, for: 0.3}
  - {at: 16, do: link, from: all, to: all, loss: 0.05, for: 6}
  - {at: 24, do: link, from: all, to: all, loss: 1, flow_share: 0.03125, for: 8}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 60000
  volumes: {count: 2000000}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
