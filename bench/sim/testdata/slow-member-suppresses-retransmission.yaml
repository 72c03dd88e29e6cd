schema: 1
name: slow-member-suppresses-retransmission
summary: A candidate waits for a slow member's promise, while a rival wins the other members and releases again.
seed: 19537
start: warm
duration_s: 59.215
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 2, racks: [2, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 20}
volumes: {count: 3, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h1: {share: 0.5}
  h4: {cell_of: v3, part: minority}
  h5: {count: 1, other_replica_of: all}
volume_sets:
  v2: {hot: true}
  v3: {held_in: a/p0/r0}
events:
  - {at: 9.557987, do: kill, hosts: h1, for: 2.9243}
  - {at: 21.595098, do: handover, volumes: v2, to: other_replica, over: 0}
  - {at: 9.557987, do: link, from: h4, to: rest, both_ways: true, max_packet_bytes: 140, spread: 3.3106}
  - {at: 3.901408, do: link, from: h5, to: all, both_ways: false, delay_ms: 600, max_packet_bytes: 1280}
  - {at: 3.910620, do: rolling_restart, hosts: all, batch: 0.2, every: 13.1014, down: [0, 2.9398], drain: true}
