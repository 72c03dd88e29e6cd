schema: 1
name: random-800001724
summary: A member that the old majority needs does not vote in the joint cell while another member is wiped repeatedly (C4).
seed: 800001724
start: warm
duration_s: 58.000
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 20}
volumes: {count: 3, candidates: 3, generations: false, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h2: {holder_of: v1}
  h16: {cell_of: v15, part: minority}
volume_sets:
  v1: {hot: true}
  v15: {hot: true}
events:
  - {at: 2.989852, do: partition, sides: [h2, a/p0], for: 9.5217, repeat: {times: 5, every: 14.0101}}
  - {at: 21.803605, do: add_rack, pod: a/p0, servers: 2}
  - {at: 21.803605, do: retire, hosts: a/p0/r1}
  - {at: 18.872585, do: power_off, hosts: h16, wipe_disk: true, wall_step_s: [-3600, 3600], for: 9.9700, repeat: {times: 5, every: 9.9971}}
