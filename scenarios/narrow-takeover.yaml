schema: 1
name: narrow-takeover
summary: A third of the servers lose power while a rack has links of 1 Mbit/s with long queues.
seed: 7
start: warm
duration_s: 22
topology:
  zones: [{name: a, pods: [{count: 1, racks: [40, 16, 16, 16, 16, 16]}]}]
  vms: 600
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes: {count: 60000, skew: {sigma: 0.5, max_x_mean: 4}, secondary: {same_pod: 1}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 3600}
lookups: {replica_poll_s: 3, vm_per_s: 600, zipf: 1.0, hot: {keys: 5, share: 0.1}, missing_share: 0.001, timeout_ms: 500, retry: {after_ms: 250, backoff: 2, limit: 6}}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 4}
events:
  - {at: 1, do: link, from: a/p0/r3, to: rest, both_ways: true, kbit_s: 1000, queue_ms: 1000}
  - {at: 5, do: power_off, hosts: a/p0/r0}
