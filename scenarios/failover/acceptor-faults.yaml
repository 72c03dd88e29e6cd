schema: 1
name: failover-acceptor-faults
summary: No term may end when monitors die, or when most acceptors stall for 4 s.
seed: 207
duration_s: 35
timing: {failover_timeout_s: 0.45}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8, 8, 8, 8, 8]}]}]
  vms: 1200
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
  dedicated_acceptors: true
volumes:
  count: 8000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 0.9, other_pod: 0.1}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  vm_per_s: 600
  hot: {keys: 5, share: 0.1}
  retry: {after_ms: 250, backoff: 2, limit: 6}
# There is no churn: a new term starts with 1 s, and would end in the stall also without fast failover.
host_sets:
  one: {in: a/p0/r1, has_acceptor: true, count: 1}
  rack: {in: a/p0/r4, has_acceptor: true}
  most: {has_acceptor: true, share: 0.7}
  pausing: {share: 0.02}
events:
  - {at: 0, do: link, from: all, to: all, loss: 0.005}
  - {at: 0, do: pause, hosts: pausing, for: [0.02, 0.29], spread: 3, repeat: {times: 7, every: 5}}
  - {at: 2, do: kill, hosts: one, for: 3}
  - {at: 7, do: power_off, hosts: rack, for: 3}
  - {at: 24, do: pause, hosts: most, for: 4}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 60000
  volumes: {count: 2000000}
  lookups: {vm_per_s: 60000}
