schema: 1
name: failover-rack
summary: One rack after another hangs, is cut off, only transmits, and loses power.
seed: 202
duration_s: 60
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
  pausing: {share: 0.02}
events:
  - {at: 0, do: link, from: all, to: all, loss: 0.005}
  - {at: 0, do: pause, hosts: pausing, for: [0.02, 0.29], spread: 3, repeat: {times: 12, every: 5}}
  # Each fault outlasts a lease, so that a server without fast failover shows in the freeze.
  - {at: 2, do: pause, hosts: a/p0/r3, for: 11}
  - {at: 17, do: partition, sides: [a/p0/r5, rest], for: 11}
  - {at: 32, do: link, from: rest, to: a/p0/r7, loss: 1, for: 11}
  - {at: 47, do: power_off, hosts: a/p0/r1, for: 11}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 60000
  volumes: {count: 2000000}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
