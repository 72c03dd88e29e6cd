schema: 1
name: random-12007875
summary: Two wiped members are not yet enrolled when a third crashes, and the checker counts them as voters.
seed: 12007875
start: warm
duration_s: 8.526
timing: {lease_s: 0.5, renew_s: 0.15, failover_timeout_s: 0}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 1}
volumes: {count: 1, candidates: 2, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 0.125}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h3: {count: 1, other_replica_of: all}
  h4: {count: 2}
events:
  - {at: 1.665309, do: kill, hosts: h3, release_on_restart: true, spread: 0.4315, for: 0.8361}
  - {at: 0.969046, do: power_off, hosts: h4, wipe_disk: true, wall_step_s: [-0.03125, 0.03125], for: 0.3516}
