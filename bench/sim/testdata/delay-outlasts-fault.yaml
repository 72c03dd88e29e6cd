schema: 1
name: delay-outlasts-fault
summary: A loss timeout that a delay had lengthened kept a holder silent after the delay.
seed: 50428
start: cold
duration_s: 48.437
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 20}
volumes: {count: 3, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h2: {cell_of: v1, part: all}
  h4: {count: 1, other_replica_of: v3}
  h6: {cell_of: v5, part: minority}
  h10: {cell_of: v9, part: minority}
volume_sets:
  v1: {held_in: a/p0/r0}
  v3: {replica_in: a/p0/r1}
  v5: {hot: true}
  v8: {hot: true}
  v9: {count: 1}
events:
  - {at: 0, do: boot, hosts: all, spread: 0}
  - {at: 2.584732, do: clock_rate, hosts: a/p0/r1, ppm: 10000, for: 0.6278}
  - {at: 13.312690, do: kill, hosts: h2, for: 0.0445}
  - {at: 11.511642, do: link, from: h4, to: rest, both_ways: false, loss: 0.0500, delay_ms: [0, 12000], for: 20.9249}
  - {at: 23.153295, do: power_off, hosts: h6, wipe_disk: false, wall_step_s: [-3600, 3600], for: 2.4761}
  - {at: 3.220872, do: lookup_surge, volumes: v8, x: 50, for: 1.5170}
  - {at: 19.010507, do: kill, hosts: h10, for: 0.6159}
