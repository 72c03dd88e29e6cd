schema: 1
name: undecided-probe-blocks-cell
summary: An attempt that waits for a slow member must not delay the others of its cell.
seed: 191903
start: warm
duration_s: 64.325
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 20}
volumes: {count: 12, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.05, delete_per_s: 0.05, handover_per_s: 0.1}
host_sets:
  h2: {holder_of: v1}
  h3: {role: vm}
  h7: {cell_of: v6, part: all}
  h9: {cell_of: v8, part: majority}
volume_sets:
  v1: {hot: true}
  v6: {replica_in: a/p0/r1}
  v8: {hot: true}
events:
  - {at: 8.908640, do: link, from: h2, to: a/p0/r1, both_ways: true, delay_ms: [0, 1500], duplicate: 0.5, duplicate_delay_ms: [0, 15000], max_packet_bytes: 140}
  - {at: 5.389106, do: link, from: h3, to: rest, both_ways: false, delay_ms: 600, duplicate: 0.5, duplicate_delay_ms: [0, 500], for: 13.0155}
  - {at: 9.091353, do: replay, hosts: h7, record_for: 2.8038, deliver_after: [1.7619, 3.5239]}
  - {at: 11.198844, do: kill, hosts: h9, for: 20.5942}
