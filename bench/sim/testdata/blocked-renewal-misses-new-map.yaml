schema: 1
name: blocked-renewal-misses-new-map
summary: A renewal whose missing members are in their restart wait must still learn of a new map.
seed: 70148120
start: warm
duration_s: 67.545
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 20}
volumes: {count: 6, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h1: {role: vm}
  h3: {cell_of: v2, part: majority}
  h9: {cell_of: v8, part: minority}
volume_sets:
  v2: {hot: true}
  v8: {share: 0.5}
events:
  - {at: 20.083169, do: power_off, hosts: h1, wipe_disk: false, wall_step_s: [-3600, 3600], for: 14.2665}
  - {at: 34.354584, do: kill, hosts: h3, for: 1.8985}
  - {at: 7.229916, do: add_rack, pod: a/p0, servers: 2}
  - {at: 7.229916, do: retire, hosts: a/p0/r1}
  - {at: 13.890559, do: power_off, hosts: h9, wipe_disk: true, wall_step_s: [-3600, 3600], for: 3.2635, repeat: {times: 5, every: 3.2897}}
