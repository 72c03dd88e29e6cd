schema: 1
name: random-669905
summary: Acceptors that cannot receive announce a newer map, and must not delay the fetch from the others.
seed: 669905
start: warm
duration_s: 58.000
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 3, 3, 3]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 20}
volumes: {count: 6, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h2: {count: 1, other_replica_of: v1}
  h4: {cell_of: v3, part: all}
  h6: {cell_of: v5, part: minority}
  h8: {holder_of: v7}
volume_sets:
  v1: {share: 0.5}
  v3: {share: 0.5}
  v5: {hot: true}
  v7: {count: 1}
events:
  - {at: 10.174455, do: replay, hosts: h2, record_for: 0.0622, deliver_after: [0.3006, 0.3006]}
  - {at: 10.174523, do: replay, hosts: h4, record_for: 18.5050, deliver_after: [4.3345, 8.6690]}
  - {at: 18.904839, do: clock_rate, hosts: a/p0/r0, ppm: -10000, for: 0.0297}
  - {at: 8.714449, do: rolling_restart, hosts: all, batch: 0.2, every: 9.1898, down: [0, 2.3681], drain: true}
  - {at: 18.911204, do: hold, from: all, to: h6, both_ways: false, max_packets: 1000}
  - {at: 7.977630, do: add_rack, pod: a/p0, servers: 2}
  - {at: 7.977630, do: retire, hosts: a/p0/r1}
  - {at: 1.564782, do: kill, hosts: h8, for: 0.3802}
