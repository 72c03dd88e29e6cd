schema: 1
name: reject-waits-for-silent-members
summary: After a reject, the attempt waited a stretched retransmission interval for dead members.
seed: 588213
start: warm
duration_s: 26.072
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: c, pods: [{count: 1, racks: [1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 2}
volumes: {count: 6, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h2: {holder_of: v1}
  h6: {cell_of: v5, part: majority}
  h8: {cell_of: v7, part: minority}
volume_sets:
  v1: {replica_in: a/p0/r1}
  v5: {count: 1}
  v7: {hot: true}
events:
  - {at: 5.611685, do: kill, hosts: h2, for: 4.4603}
  - {at: 5.053260, do: hold, from: a/p0, to: all, both_ways: false, max_packets: 5, for: 4.1947, repeat: {times: 2, every: 8.7083}}
  - {at: 2.223300, do: link, from: h8, to: h6, both_ways: true, loss: 0.3, max_packet_bytes: 140, for: 0.0566}
