schema: 1
name: takeover-after-long-pauses
summary: A standby takes over after long pauses of a host and a rack.
seed: 139232
start: warm
duration_s: 42.626
timing: {lease_s: 10, renew_s: 1}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 20}
volumes: {count: 1, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h4: {count: 2}
events:
  - {at: 7.833834, do: pause, hosts: h4, clock: runs, for: 18.7919}
  - {at: 7.842212, do: pause, hosts: a/p0/r0, clock: runs, for: 14.2245}
