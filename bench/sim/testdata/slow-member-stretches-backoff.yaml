schema: 1
name: slow-member-stretches-backoff
summary: A minority answers late, and one of eight candidates competes although it cannot win.
seed: 164138
start: warm
duration_s: 88.500
timing: {lease_s: 20, renew_s: 2.5}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 3, 3, 3]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 4, region: 40}
volumes: {count: 2, candidates: 8, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h1: {share: 0.5}
events:
  - {at: 1.001812, do: partition, sides: [a/p0/r0, rest], for: 3.4766}
  - {at: 3.123684, do: link, from: h1, to: rest, both_ways: false, loss: 1, duplicate: 0.5, duplicate_delay_ms: [0, 15000], spread: 21.2504, for: 29.5552}
  - {at: 4.478512, do: hold, from: rest, to: a/p0/r0, both_ways: false, max_packets: 5, for: 2.5375, repeat: {times: 5, every: 2.7370}}
  - {at: 4.695391, do: add_rack, pod: a/p0, servers: 2}
