schema: 1
name: push-starts-futile-fetch
summary: Pushes announce a newer map to a standby that cannot send, and its fetches outlast the fault.
seed: 405007576
start: warm
duration_s: 118.407
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 2}
volumes: {count: 3, candidates: 2, generations: false, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
host_sets:
  h1: {count: 1}
  h3: {cell_of: v2, part: minority}
  h5: {cell_of: v4, part: majority}
  h7: {count: 1, other_replica_of: v6}
volume_sets:
  v2: {hot: true}
  v4: {hot: true}
  v6: {share: 0.5}
events:
  - {at: 0.750366, do: add_rack, pod: a/p0, servers: 2}
  - {at: 21.150366, do: link, from: h1, to: rest, both_ways: false, loss: 1, for: 17.6411}
  - {at: 33.034231, do: pause, hosts: h3, clock: runs, for: 18.4879, repeat: {times: 6, every: 18.5024}}
  - {at: 41.350366, do: hold, from: h5, to: all, both_ways: false, max_packets: 1}
  - {at: 14.294365, do: power_off, hosts: h7, wipe_disk: false, wall_step_s: [-3600, 3600], spread: 0.0329, for: 0.0349}
