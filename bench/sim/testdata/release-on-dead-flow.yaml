schema: 1
name: release-on-dead-flow
summary: The release of a failed attempt was repeated on a dead flow, and its acceptances blocked a first renewal.
seed: 633034
start: warm
duration_s: 42.088
timing: {lease_s: 10, renew_s: 1}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 20}
volumes: {count: 12, candidates: 3, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h1: {count: 1}
  h3: {holder_of: v2}
  h7: {cell_of: v6, part: all}
volume_sets:
  v2: {hot: true}
  v6: {replica_in: a/p0/r1}
  v8: {replica_in: a/p0/r1}
events:
  - {at: 5.717589, do: link, from: h1, to: all, both_ways: true, loss: 1, flow_share: 0.3, delay_ms: 600, max_packet_bytes: 140, for: 8.8987, repeat: {times: 3, every: 8.9273}}
  - {at: 5.717589, do: link, from: h3, to: all, both_ways: true, loss: 0.0500, spread: 0.4827, for: 20.3702, repeat: {times: 6, every: 20.3905}}
  - {at: 5.717863, do: rolling_restart, hosts: all, batch: rack, every: 0.6147, down: [0, 0.1668], drain: false}
  - {at: 1.350702, do: link, from: h7, to: rest, both_ways: false, delay_ms: [0, 45.0], max_packet_bytes: 1280, for: 12.1353}
  - {at: 15.492911, do: abandon, volumes: v8, spread: 0.0349, for: 0.5555, repeat: {times: 4, every: 0.9189}}
