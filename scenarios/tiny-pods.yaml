schema: 1
name: tiny-pods
summary: Pods with one to three racks, too small for a cell of their own, are cut off and lose racks.
seed: 102
start: warm
duration_s: 80
topology:
  zones:
    - name: edge
      pods:
        - {count: 1, racks: [1, 1, 1]}
        - {count: 2, racks: [2, 2]}
        - {count: 1, racks: [3]}
        - {count: 1, racks: [1]}
        - {count: 1, racks: [20, 1]}
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 4000
  skew: {sigma: 0.8, max_x_mean: 6}
  secondary: {same_pod: 0.7, other_pod: 0.3}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups:
  vm_per_s: 400
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
events:
  - {at: 2, do: partition, sides: [edge/p1, rest], for: 16}
  - {at: 5, do: kill, hosts: edge/p1/r0, for: 3}
  - {at: 25, do: power_off, hosts: edge/p5/r0, for: 15}
  - {at: 52, do: partition, sides: each_rack, for: 4, repeat: {times: 2, every: 6}}
