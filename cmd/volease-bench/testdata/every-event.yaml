duration_s: 22
churn: {create_per_s: 3, delete_per_s: 3, handover_per_s: 3}
host_sets:
  one: {in: a/p0/r1, count: 1}
  busiest: {busiest: 1}
  minority: {cell_of: hot, part: minority}
  guests: {role: vm, share: 0.5}
volume_sets:
  hot: {hot: true}
  few: {hot: false, count: 10}
  others: {held_outside: a/p0/r0, share: 0.05}
events:
  - {at: 0, do: add_rack, pod: a/p0, servers: 2}
  - {at: 0, do: replay, hosts: one, record_for: 1, deliver_after: [1, 4]}
  - {at: 0.5, do: link, from: all, to: all, loss: 0.02, delay_ms: [0, 5], duplicate: 0.1, duplicate_delay_ms: [0, 50], corrupt: 0.02, for: 2}
  - {at: 1, do: handover, volumes: few, to: other_replica, over: 0.2}
  - {at: 1, do: lookup_surge, volumes: hot, x: 3, for: 1}
  - {at: 1, do: wall_step, hosts: all, by_s: [-86400, 86400]}
  - {at: 2, do: clock_rate, hosts: all, ppm: [-10000, 10000], for: 5}
  - {at: 2, do: kill, hosts: one, for: 0.5}
  - {at: 3, do: release, volumes: few}
  - {at: 3, do: kill, hosts: guests, for: 1}
  - {at: 4, do: acquire, volumes: few, by: both}
  - {at: 4, do: pause, hosts: busiest, clock: runs, for: 4}
  - {at: 5, do: create, share: 0.05}
  - {at: 5, do: recreate, volumes: hot, gap_ms: 50}
  - {at: 6, do: remirror, volumes: others, old_replica_asks_for: 1}
  - {at: 7, do: abandon, volumes: few}
  - {at: 8, do: retire, hosts: a/p0/r4}
  - {at: 9, do: hold, hosts: one, max_packets: 50, for: 0.5}
  - {at: 9, do: cpu_limit, hosts: busiest, cores: 0.01, for: 1}
  - {at: 10, do: drain, hosts: a/p0/r2}
  - {at: 11, do: link, from: one, to: all, both_ways: true, kbit_s: 200, queue_ms: 50, max_packet_bytes: 900, flow_share: 0.5, for: 1}
  - {at: 12, do: power_off, hosts: one, for: 1, wipe_disk: true, wall_step_s: -5}
  - {at: 13, do: pause, hosts: guests, clock: stops, for: 0.3, in_model: false}
  - {at: 14, do: partition, sides: [minority, rest], for: 0.3, repeat: {times: 2, every: 0.6}}
  - {at: 16, do: rolling_restart, hosts: a/p0/r3, batch: 0.5, every: 0.5, down: 0.2, drain: true}
expect:
  checkpoints: [{promise: grant_in_5s, volumes: few, from: 7, at: 21}]
