schema: 1
name: new-member-refuses-propose
summary: A propose reaches two new members just before they have stored the joint map.
seed: 306901852
start: warm
duration_s: 71.973
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 2, racks: [2, 1, 1]}]}]
  vms: 1
  acceptors_per_rack: 2
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 20}
volumes: {count: 12, candidates: 2, generations: false, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 2, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 100, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {handover_per_s: 4}
host_sets:
  h2: {holder_of: v1}
  h8: {count: 1, other_replica_of: all}
  h10: {share: 0.5}
volume_sets:
  v1: {held_in: a/p0/r0}
  v6: {share: 0.5}
events:
  - {at: 5.787603, do: power_off, hosts: a/p0/r1, wipe_disk: false, wall_step_s: [-3600, 3600], for: 0.0282}
  - {at: 12.936808, do: link, from: all, to: h2, both_ways: true, loss: 0.3, delay_ms: [0, 45.0], duplicate: 1, for: 0.0586}
  - {at: 5.815846, do: remirror, volumes: v6, old_replica_asks_for: 4.0281}
  - {at: 14.406884, do: hold, from: all, to: h8, both_ways: true, max_packets: 1000, spread: 0.0468, for: 17.9729}
  - {at: 15.373459, do: add_rack, pod: a/p1, servers: 2}
  - {at: 15.373459, do: retire, hosts: a/p1/r1}
  - {at: 32.284913, do: kill, hosts: a/p1/r0, release_on_restart: false}
  - {at: 9.432417, do: kill, hosts: h10, release_on_restart: true, for: 0.0741}
