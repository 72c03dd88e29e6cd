schema: 1
name: stopped-clock-of-watcher
summary: A watcher gets a delayed report after its clock has stopped.
seed: 40119351
start: warm
duration_s: 60.982
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 2}
volumes: {count: 100, candidates: 8, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {role: vm}
  h8: {role: vm}
volume_sets:
  v7: {share: 0.5}
events:
  - {at: 1.236466, do: link, from: a/p0, to: all, both_ways: true, delay_ms: 600, max_packet_bytes: 1280, for: 5.7290}
  - {at: 7.649377, do: pause, hosts: h2, clock: stops, in_model: false, for: 15.7688, repeat: {times: 3, every: 17.7418}}
  - {at: 20.403497, do: handover, volumes: v7, to: other_replica, over: 0}
  - {at: 11.116238, do: pause, hosts: h8, clock: runs, for: 11.1063, repeat: {times: 3, every: 11.4324}}
