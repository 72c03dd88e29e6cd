schema: 1
name: random-113519
summary: A member keeps the old holder's plain record, another is paused, and then the monitor of the new holder dies.
seed: 59
start: warm
duration_s: 38.000
timing: {lease_s: 10, renew_s: 3, failover_timeout_s: 0.45}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes: {count: 12, candidates: 8, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {holder_of: v1}
  h4: {holder_of: v3}
  h7: {holder_of: all}
volume_sets:
  v1: {share: 0.5}
  v3: {hot: true}
events:
  - {at: 3.252444, do: pause, hosts: h2, clock: runs, spread: 0.4543, for: 10.6165}
  - {at: 4.231563, do: kill, hosts: h4, release_on_restart: false, for: 0.6938}
  - {at: 3.252444, do: partition, sides: [h7, rest], for: 0.3945}
