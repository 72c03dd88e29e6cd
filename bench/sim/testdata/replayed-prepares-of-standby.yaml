schema: 1
name: replayed-prepares-of-standby
summary: The only acceptor that can reach a standby receives replays of that standby's prepares.
seed: 100062226
start: warm
duration_s: 39.211
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: c, pods: [{count: 1, racks: [1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 20}
volumes: {count: 12, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 0.8}
host_sets:
  h4: {count: 1, other_replica_of: v3}
  h6: {holder_of: v5}
  h7: {holder_of: all}
  h9: {cell_of: v8, part: majority}
  h10: {share: 0.5}
  h11: {cell_of: all, part: minority}
volume_sets:
  v3: {count: 1}
  v5: {replica_in: a/p0/r1}
  v8: {share: 0.5}
events:
  - {at: 2.240203, do: kill, hosts: c/p0/r0, for: 18.3238}
  - {at: 2.240529, do: link, from: h4, to: rest, both_ways: true, delay_ms: [0, 45.0], for: 13.5917}
  - {at: 5.325924, do: pause, hosts: h6, clock: runs, for: 2.0678}
  - {at: 2.111589, do: partition, sides: [h7, rest], for: 2.9155}
  - {at: 10.409979, do: replay, hosts: h9, record_for: 14.2057, deliver_after: [9.7134, 9.7134]}
  - {at: 10.501674, do: partition, sides: [h10, h11], for: 12.7093, repeat: {times: 2, every: 17.9832}}
