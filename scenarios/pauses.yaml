schema: 1
name: pauses
summary: Hosts freeze for less than a lease, for about one and for three, and others starve for CPU.
seed: 16
start: warm
duration_s: 50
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
host_sets:
  busiest: {busiest: 3}
  scattered: {share: 0.1, except: [busiest, a/p0/r0]}
  starved: {count: 3, except: [busiest, scattered, a/p0/r0]}
events:
  - {at: 2, do: pause, hosts: a/p0/r0, for: 30}
  - {at: 3, do: pause, hosts: busiest, for: [6, 11], spread: 3, repeat: {times: 2, every: 16}}
  - {at: 4, do: pause, hosts: scattered, for: 0.8, spread: 2, repeat: {times: 12, every: 3}}
  - {at: 10, do: cpu_limit, hosts: starved, cores: 0.001, for: 20}
