schema: 1
name: rack-return
summary: A rack loses power and returns, and a rebalance gives it back its 40,000 primaries.
seed: 31
duration_s: 60
topology:
  zones: [{name: a, pods: [{count: 1, racks: [80, 40, 40, 40, 40, 40, 40]}]}]
  vms: 4800
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 180000
  skew: {sigma: 0.5, max_x_mean: 4}
clocks: {drift: uniform, ppm: 100}
lookups:
  vm_per_s: 4800
  hot: {keys: 5, share: 0.1}
  retry: {after_ms: 250, backoff: 2, limit: 6}
events:
  - {at: 1, do: power_off, hosts: a/p0/r0, for: 14}
  - {at: 30, do: rebalance, hosts: a/p0/r1}
