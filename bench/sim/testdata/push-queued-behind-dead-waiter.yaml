schema: 1
name: push-queued-behind-dead-waiter
summary: One member has an unacknowledged push to the first waiter, so its promise stays in the send queue.
seed: 207400633
start: warm
duration_s: 33.929
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 20}
volumes: {count: 12, candidates: 3, generations: false, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 2.5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {count: 1, other_replica_of: all}
  h3: {share: 0.5}
  h4: {count: 1}
volume_sets:
  v1: {replica_in: a/p0/r1}
events:
  - {at: 3.976061, do: recreate, volumes: v1, gap_ms: [0, 200]}
  - {at: 3.976061, do: hold, from: rest, to: h2, both_ways: false, max_packets: 5, for: 0.5796}
  - {at: 5.822605, do: handover, volumes: all, to: first_primary, over: 0}
  - {at: 5.738239, do: hold, from: h3, to: a/p0/r1, both_ways: false, max_packets: 1000, for: 12.1903}
  - {at: 4.737224, do: drain, forced: true, hosts: h4}
