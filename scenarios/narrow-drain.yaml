schema: 1
name: narrow-drain
summary: One rack is drained through links of 2 Mbit/s, and then another into it.
seed: 7
start: warm
duration_s: 14
topology:
  zones: [{name: a, pods: [{count: 1, racks: [16, 8, 8, 8, 8, 8, 8]}]}]
  vms: 600
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes: {count: 32000, skew: {sigma: 0.5, max_x_mean: 4}, secondary: {same_pod: 1}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 3600}
lookups: {replica_poll_s: 3, vm_per_s: 600, zipf: 1.0, hot: {keys: 5, share: 0.1}, missing_share: 0.001, timeout_ms: 500, retry: {after_ms: 250, backoff: 2, limit: 6}}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 4}
events:
  - {at: 1, do: link, from: a/p0/r3, to: rest, both_ways: true, kbit_s: 2000, queue_ms: 200}
  - {at: 5, do: drain, hosts: a/p0/r3}
  - {at: 11, do: drain, hosts: a/p0/r4}
