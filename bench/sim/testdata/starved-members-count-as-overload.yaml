schema: 1
name: starved-members-count-as-overload
summary: Members answer late because their CPUs are starved, and then recover.
seed: 914372
start: warm
duration_s: 38.132
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 2, racks: [2, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 20}
volumes: {count: 600, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.05, delete_per_s: 0.05, handover_per_s: 0.1}
host_sets:
  h3: {cell_of: v2, part: minority}
  h5: {cell_of: v4, part: minority}
  h7: {cell_of: v6, part: minority}
  h8: {count: 2}
  h9: {holder_of: all}
volume_sets:
  v1: {replica_in: a/p0/r1}
  v2: {hot: true}
  v4: {hot: true}
  v6: {share: 0.5}
  v10: {hot: true}
  v11: {hot: true}
events:
  - {at: 0.205746, do: handover, volumes: all, to: other_replica, over: 0}
  - {at: 0.207863, do: abandon, volumes: v1, for: 0.0452}
  - {at: 10.583529, do: cpu_limit, hosts: h3, cores: 0.001, for: 6.3443}
  - {at: 10.316940, do: hold, from: h7, to: h5, both_ways: false, max_packets: 5, for: 11.8152, repeat: {times: 6, every: 11.9434}}
  - {at: 0.444307, do: hold, from: h8, to: rest, both_ways: false, max_packets: 1000, spread: 3.1515, for: 5.1660, repeat: {times: 2, every: 5.1969}}
  - {at: 0.451704, do: cpu_limit, hosts: h9, cores: 0.001, for: 14.5088}
  - {at: 1.469533, do: remirror, volumes: v10, old_replica_asks_for: 0.5978}
  - {at: 5.869654, do: recreate, volumes: v11, gap_ms: [0, 200]}
