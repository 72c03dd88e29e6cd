schema: 1
name: fetch-waits-for-dead-acceptor
summary: A fruitless fetch waited for a dead acceptor, and delayed the fetch that renewals needed.
seed: 6299
duration_s: 9.5
timing: {lease_s: 0.5, renew_s: 0.15}
topology: {zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}], rtt_ms: {rack: 0.1, pod: 0.25}}
volumes: {count: 6, candidates: 3}
events:
  - {at: 0.957282, do: kill, hosts: all, for: 0.8963}
  - {at: 1.175117, do: add_rack, pod: a/p0, servers: 2}
  - {at: 1.175117, do: retire, hosts: a/p0/r1}
