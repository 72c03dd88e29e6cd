schema: 1
name: second-map-follows-fetch
summary: The second map of a change is announced within the minimum interval of fetches.
seed: 305302507
start: warm
duration_s: 75.315
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 20}
volumes: {count: 3, candidates: 2, generations: false, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 0, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 500, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
host_sets:
  h2: {holder_of: v1}
  h3: {count: 1}
volume_sets:
  v1: {count: 1}
events:
  - {at: 11.836643, do: pause, hosts: h2, clock: runs, for: 2.3296}
  - {at: 12.058541, do: hold, from: all, to: h3, both_ways: true, max_packets: 1000, for: 20.8306}
  - {at: 18.714829, do: add_rack, pod: a/p0, servers: 2}
  - {at: 18.714829, do: retire, hosts: a/p0/r1}
