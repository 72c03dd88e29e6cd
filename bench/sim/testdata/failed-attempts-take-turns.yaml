schema: 1
name: failed-attempts-take-turns
summary: Two half-connected candidates took turns, because the expiry of an attempt ended their demotion.
seed: 21170
start: warm
duration_s: 46.112
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 3, 3, 3]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 40}
volumes: {count: 12, candidates: 8, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {count: 2}
  h4: {share: 0.5}
  h6: {holder_of: v5}
volume_sets:
  v5: {held_in: a/p0/r0}
events:
  - {at: 5.055437, do: link, from: h2, to: all, both_ways: false, loss: 1, kbit_s: 8, queue_ms: 2000}
  - {at: 0.083772, do: link, from: h4, to: h6, both_ways: false, loss: 1, duplicate: 1, for: 19.5278, repeat: {times: 6, every: 19.5499}}
