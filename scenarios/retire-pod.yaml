schema: 1
name: retire-pod
summary: A rack is added to one pod, and all servers and acceptors of another pod are retired.
seed: 22
start: warm
duration_s: 105
topology:
  zones: [{name: a, pods: [{count: 3, racks: [4, 4, 4, 4]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 4000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 0.8, other_pod: 0.2}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
events:
  - {at: 1, do: add_rack, pod: a/p1, servers: 4}
  - {at: 2, do: retire, hosts: a/p0}
  - {at: 12, do: partition, sides: [a/p2/r0, rest], for: 25, repeat: {times: 2, every: 40}}
