schema: 1
name: release-exceeds-packet-limit
summary: A path carried a group's renewals but not the release of one of its terms.
seed: 7500
start: warm
duration_s: 49.741
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 2}
volumes: {count: 12, candidates: 5, generations: false, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
host_sets:
  h7: {cell_of: v6, part: minority}
volume_sets:
  v6: {held_in: a/p0/r0}
  v10: {held_in: a/p0/r0}
events:
  - {at: 12.038986, do: link, from: h7, to: rest, both_ways: false, loss: 0.3, max_packet_bytes: 140, for: 21.7024}
  - {at: 14.776829, do: handover, volumes: v10, to: first_primary, over: 0}
