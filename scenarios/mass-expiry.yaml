schema: 1
name: mass-expiry
summary: About 40,000 leases with 2 candidates each expire in the same second.
seed: 23
start: warm
duration_s: 18
# The deadlines of a failed rack lie within one renewal interval.
timing: {lease_s: 10, renew_s: 0.9}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [80, 40, 40, 40, 40, 40, 40]}]}]
  vms: 4800
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 165000
  candidates: 2
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 1.0}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  vm_per_s: 4800
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 8, delete_per_s: 8, handover_per_s: 8}
volume_sets:
  expiring: {held_in: a/p0/r0}
events:
  - {at: 2, do: power_off, hosts: a/p0/r0}
expect:
  checkpoints:
    - {promise: grant_in_5s, volumes: expiring, from: 2, at: 17.5}
full_scale:
  topology:
    zones: [{name: a, pods: [{count: 5, racks: [80, 80, 80, 80, 80, 80, 80, 80, 80, 80]}]}]
    vms: 60000
  volumes: {count: 2000000, secondary: {same_pod: 0.9, other_pod: 0.1}}
  lookups: {vm_per_s: 60000}
  churn: {create_per_s: 100, delete_per_s: 100, handover_per_s: 100}
