schema: 1
name: crash-in-contended-acquisition
summary: Two hosts crash while four candidates acquire each volume over links with jitter.
seed: 991414
duration_s: 20
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  acceptors_per_rack: 1
volumes: {count: 400, candidates: 4}
lookups: {replica_poll_s: 0}
host_sets: {one: {count: 2}}
events:
  - {at: 0, do: link, from: all, to: all, delay_ms: [10, 30]}
  - {at: 1, do: release, volumes: all}
  - {at: 4, do: acquire, volumes: all}
  - {at: 4.3, do: kill, hosts: one}
  - {at: 6.2, do: handover, volumes: all}
