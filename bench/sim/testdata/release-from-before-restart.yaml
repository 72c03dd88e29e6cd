schema: 1
name: release-from-before-restart
summary: A release from before the restart of a cell has a higher counter than later terms.
seed: 405053636
start: warm
duration_s: 119.096
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 2, racks: [2, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 40}
volumes: {count: 12, candidates: 7, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
host_sets:
  h5: {cell_of: v4, part: all}
  h6: {share: 0.5}
volume_sets:
  v4: {held_in: a/p0/r0}
events:
  - {at: 25.862943, do: partition, sides: [h5, rest], spread: 21.7555, for: 27.1845}
  - {at: 18.380099, do: replay, hosts: h6, record_for: 11.7936, deliver_after: [2.5760, 2.5760]}
  - {at: 26.017977, do: power_off, hosts: all, wipe_disk: false, wall_step_s: [-3600, 3600], for: 0.2760}
