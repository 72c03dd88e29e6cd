schema: 1
name: turns-shorter-than-round-trip
summary: Eight candidates compete on a path that has become long, while its base round trip is still short.
seed: 403002515
start: warm
duration_s: 36.267
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 20}
volumes: {count: 3, candidates: 8, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h4: {share: 0.5}
  h6: {holder_of: v5}
  h7: {count: 2}
  h9: {cell_of: all, part: majority}
volume_sets:
  v5: {replica_in: a/p0/r1}
events:
  - {at: 0, do: link, from: all, to: all, delay_ms: 239}
  - {at: 4.551388, do: kill, hosts: h4, release_on_restart: false, for: 4.1197}
  - {at: 0.025700, do: kill, hosts: h6, release_on_restart: false, for: 0.0616}
  - {at: 0.922243, do: kill, hosts: h7, release_on_restart: false, for: 2.4460}
  - {at: 2.670258, do: link, from: rest, to: h9, both_ways: true, duplicate: 0.5, duplicate_delay_ms: [0, 15000], for: 17.5963, repeat: {times: 2, every: 17.9276}}
