schema: 1
name: overflow-pause-delays-handover
summary: A standby gets a release just after its queues have stopped overflowing.
seed: 70211900
start: warm
duration_s: 56.087
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 20}
volumes: {count: 3, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h2: {role: vm}
events:
  - {at: 3.771720, do: rolling_restart, hosts: all, batch: 0.2, every: 2.6956, down: [0, 5.0290], drain: false}
  - {at: 2.371439, do: hold, from: h2, to: all, both_ways: true, max_packets: 1000, for: 17.5841}
  - {at: 27.219294, do: link, from: all, to: all, both_ways: false, loss: 0.1000, duplicate: 0.5, duplicate_delay_ms: [0, 500], kbit_s: 8, queue_ms: 2000, for: 12.8679}
