schema: 1
name: overflow-pause-outlasts-fault
summary: A standby gets only a few replies after its queues have stopped overflowing.
seed: 70048878
start: warm
duration_s: 68.500
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: c, pods: [{count: 1, racks: [1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 40}
volumes: {count: 1, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h2: {holder_of: v1}
  h4: {holder_of: v3}
  h5: {count: 2}
  h7: {cell_of: v6, part: majority}
  h9: {holder_of: v8}
  h10: {count: 1}
  h13: {holder_of: v12}
  h15: {cell_of: v14, part: minority}
volume_sets:
  v1: {hot: true}
  v3: {hot: true}
  v6: {hot: true}
  v8: {share: 0.5}
  v11: {held_in: a/p0/r0}
  v12: {share: 0.5}
  v14: {hot: true}
events:
  - {at: 4.217005, do: partition, sides: [h2, rest], spread: 3.2027, for: 0.0277}
  - {at: 6.726797, do: hold, from: h4, to: b/p0/r0, both_ways: false, max_packets: 1000, for: 19.7811}
  - {at: 4.416250, do: hold, from: h5, to: all, both_ways: false, max_packets: 5, for: 0.3453}
  - {at: 4.416250, do: partition, sides: [h7, rest], for: 29.1024}
  - {at: 4.416250, do: link, from: h10, to: h9, both_ways: false, max_packet_bytes: 1280, for: 0.6512}
  - {at: 2.156548, do: recreate, volumes: v11, gap_ms: [0, 200]}
  - {at: 21.387292, do: pause, hosts: h13, clock: runs, for: 44.6859}
  - {at: 1.202060, do: link, from: all, to: h15, both_ways: false, delay_ms: [0, 12000], max_packet_bytes: 140}
