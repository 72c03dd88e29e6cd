schema: 1
name: failed-attempt-ends-yield
summary: Another candidate's failed attempt must not let a releaser take its lease back.
seed: 121793
start: warm
duration_s: 10.387
timing: {lease_s: 1, renew_s: 0.3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 2}
volumes: {count: 3, candidates: 4, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h3: {holder_of: v2}
volume_sets:
  v2: {hot: true}
events:
  - {at: 0.789032, do: add_rack, pod: a/p0, servers: 2}
  - {at: 0.247272, do: kill, hosts: h3, for: 1.2529}
