schema: 1
name: release-overtakes-release
summary: With jitter, a successor's release reaches every acceptor before its predecessor's.
seed: 101100222
start: warm
duration_s: 85.521
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 40}
volumes: {count: 3, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
host_sets:
  h7: {holder_of: v6}
  h9: {cell_of: v8, part: all}
volume_sets:
  v6: {hot: true}
  v8: {share: 0.5}
events:
  - {at: 7.969028, do: link, from: h7, to: h9, both_ways: true, delay_ms: [0, 45.0], for: 29.6335}
