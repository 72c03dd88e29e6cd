schema: 1
name: narrow-lookups
summary: New watches and a lookup surge meet a tenth of the hosts behind links of 1 Mbit/s with 2 s queues.
seed: 1
start: warm
duration_s: 20
topology:
  zones:
    - name: a
      pods:
        - {count: 1, racks: [80, 40, 40, 40, 40, 40, 40]}
  vms: 4800
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 160000
  skew: {sigma: 0.5, max_x_mean: 4}
  secondary: {same_pod: 1.0, other_pod: 0, other_zone: 0, peers: 0}
  ids:
    - {weight: 1.0, shape: "vol-0{hex:16}"}
clocks: {drift: uniform, ppm: 100, wall_offset_s: 5}
lookups:
  replica_poll_s: 3
  vm_per_s: 4800
  zipf: 1.0
  hot: {keys: 5, share: 0.1}
  missing_share: 0.001
  timeout_ms: 500
  retry: {after_ms: 250, backoff: 2, limit: 6}
churn: {create_per_s: 8, delete_per_s: 8, handover_per_s: 8}
host_sets:
  tenth: {share: 0.1}
events:
  - {at: 2, do: link, from: tenth, to: all, both_ways: true, kbit_s: 1000, queue_ms: 2000}
  - {at: 8, do: lookup_surge, volumes: all, x: 10, for: 10}
