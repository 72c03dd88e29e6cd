schema: 1
name: stale-replicas
summary: Secondaries miss writes and return while their primaries are down, also after a restart of everything.
seed: 61
start: warm
duration_s: 190
topology:
  zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8]}]}]
  vms: 100
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
  acceptors_per_rack: 2
volumes:
  count: 4000
  generations: true
  secondary: {same_pod: 1.0}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 2}
lookups: {vm_per_s: 100}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 5}
events:
  - {at: 10, do: power_off, hosts: a/p0/r0, for: 20}
  - {at: 25, do: power_off, hosts: a/p0/r1, for: 25}
  - {at: 65, do: power_off, hosts: a/p0/r2, for: 16}
  - {at: 80, do: power_off, hosts: a/p0/r3, for: 25}
  - {at: 80, do: kill, hosts: all, for: 0.5}
  - {at: 120, do: add_rack, pod: a/p0, servers: 8}
  - {at: 120, do: retire, hosts: a/p0/r4}
