schema: 1
name: outage-lengthens-backoff
summary: A drain follows just after several overlapping outages.
seed: 41020116
start: cold
duration_s: 16.321
timing: {lease_s: 3, renew_s: 1}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 4, region: 2}
volumes: {count: 12, candidates: 2, skew: {sigma: 3}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
host_sets:
  h2: {holder_of: v1}
  h4: {count: 1, other_replica_of: v3}
  h5: {role: vm}
  h6: {count: 2}
  h8: {cell_of: v7, part: majority}
  h9: {share: 0.5}
  h10: {busiest: 1}
  h13: {cell_of: v12, part: all}
volume_sets:
  v1: {count: 1}
  v3: {hot: true}
  v7: {hot: true}
  v11: {hot: true}
  v12: {hot: true}
events:
  - {at: 0, do: boot, hosts: all, spread: 0}
  - {at: 2.261097, do: kill, hosts: h2, for: 3.8271}
  - {at: 2.141753, do: hold, from: all, to: h4, both_ways: false, max_packets: 1, for: 5.5288}
  - {at: 1.928870, do: pause, hosts: h5, clock: runs, for: 1.2318}
  - {at: 6.088219, do: hold, from: h6, to: all, both_ways: false, max_packets: 1000, for: 0.0291}
  - {at: 6.117270, do: partition, sides: [h8, rest], spread: 0.0538, for: 0.0676}
  - {at: 0.636597, do: clock_rate, hosts: h9, ppm: -10000, for: 2.2568}
  - {at: 7.670807, do: drain, forced: true, hosts: h10}
  - {at: 1.948858, do: remirror, volumes: v11, old_replica_asks_for: 0.0614}
  - {at: 1.929213, do: pause, hosts: h13, clock: runs, for: 1.8100}
