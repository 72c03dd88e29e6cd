schema: 1
name: daemon-crash
summary: Servers are killed and restart within 100 ms, with and without the proof that releases their leases.
seed: 51
start: warm
duration_s: 30
topology:
  zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8]}]}]
  vms: 400
  rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}
volumes:
  count: 4000
  secondary: {same_pod: 1.0}
lookups: {vm_per_s: 400}
host_sets:
  proven: {busiest: 2}
  unproven: {count: 1, except: [proven]}
events:
  - {at: 2, do: kill, hosts: proven, for: 0.1, release_on_restart: true, repeat: {times: 2, every: 3}}
  - {at: 16, do: kill, hosts: unproven, for: 0.1}
