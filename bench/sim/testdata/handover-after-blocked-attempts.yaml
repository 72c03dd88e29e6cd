schema: 1
name: handover-after-blocked-attempts
summary: A holder releases after it has blocked the attempts of its standby.
seed: 852323
start: warm
duration_s: 50.702
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: c, pods: [{count: 1, racks: [1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes: {count: 12, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h2: {holder_of: v1}
  h3: {share: 0.5}
  h5: {holder_of: v4}
  h7: {cell_of: v6, part: all}
volume_sets:
  v1: {replica_in: a/p0/r1}
  v4: {hot: true}
  v6: {share: 0.5}
events:
  - {at: 17.789190, do: wall_step, hosts: h2, by_s: [-86400, 86400], for: 14.3585}
  - {at: 16.954102, do: hold, from: h3, to: h5, both_ways: true, max_packets: 1, for: 17.7480}
  - {at: 32.154426, do: handover, volumes: all, to: other_replica, over: 0}
  - {at: 17.966186, do: link, from: h7, to: all, both_ways: false, duplicate: 0.5, duplicate_delay_ms: [0, 500], spread: 3.8822, for: 14.9126, repeat: {times: 4, every: 20.5002}}
  - {at: 27.033057, do: partition, sides: each_rack, for: 2.7289}
