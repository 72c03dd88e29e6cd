schema: 1
name: failover-rack-per-pod
summary: One rack in every pod loses power at once.
seed: 205
duration_s: 15
timing: {failover_timeout_s: 0.45}
topology:
  zones: [{name: a, pods: [{count: 2, racks: [5, 5, 5, 5, 5, 5, 5, 5, 5, 5]}]}]
  vms: 1200
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 8000
  skew: {sigma: 0.5, max_x_mean: 4}
  # A secondary in another pod could fail together with its primary.
  secondary: {same_pod: 1}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  vm_per_s: 600
  hot: {keys: 5, share: 0.1}
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 5, delete_per_s: 5, handover_per_s: 5}
host_sets:
  racks: {in: [a/p0/r3, a/p1/r5]}
  pausing: {share: 0.02}
events:
  - {at: 0, do: link, from: all, to: all, loss: 0.005}
  - {at: 0, do: pause, hosts: pausing, for: [0.02, 0.29], spread: 3, repeat: {times: 3, every: 5}}
  - {at: 3, do: power_off, hosts: racks}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 60000
  volumes: {count: 2000000}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
  host_sets:
    racks: {in: [a/p0/r3, a/p1/r5, a/p2/r0, a/p3/r9, a/p4/r2]}
