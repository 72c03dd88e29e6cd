schema: 1
name: failover-races
summary: Faults that end while reports and takeovers are under way, with clocks at the limits of the model. It tests safety.
seed: 209
duration_s: 24
timing: {failover_timeout_s: 0.45}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [12, 12, 12, 12, 12, 12]}]}]
  vms: 4
  rtt_ms: {rack: 0.1, pod: 0.25}
volumes: {count: 1000}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
lookups: {vm_per_s: 2000, zipf: 0}
churn: {handover_per_s: 50}
host_sets:
  acceptors: {has_acceptor: true}
  some-acceptors: {has_acceptor: true, share: 0.34}
  # Each set is smaller than the acceptors, so that a link event draws its times per server.
  first: {has_acceptor: false, count: 11}
  second: {has_acceptor: false, except: first, count: 11}
  third: {has_acceptor: false, except: [first, second], count: 11}
  fourth: {has_acceptor: false, except: [first, second, third], count: 11}
  fifth: {has_acceptor: false, except: [first, second, third, fourth]}
events:
  - {at: 1, do: pause, hosts: first, for: [0.33, 0.7], spread: 4, repeat: {times: 3, every: 7}}
  - {at: 1, do: link, from: second, to: acceptors, both_ways: true, loss: 1, for: [0.33, 0.9], spread: 4, repeat: {times: 3, every: 7}}
  - {at: 1, do: link, from: acceptors, to: third, loss: 1, for: [0.3, 1.5], spread: 4, repeat: {times: 3, every: 7}}
  - {at: 1, do: link, from: fourth, to: acceptors, both_ways: true, loss: [0, 0.7], delay_ms: [20, 600], duplicate: 0.2, for: [0.5, 2], spread: 4, repeat: {times: 3, every: 7}}
  # These servers fall back and return, or get their replies late, and then hang.
  - {at: 1, do: link, from: fifth, to: some-acceptors, both_ways: true, loss: 1, for: 0.6, repeat: {times: 3, every: 7}}
  - {at: 2, do: link, from: acceptors, to: fifth, delay_ms: 60, for: 4, repeat: {times: 3, every: 7}}
  - {at: 2, do: pause, hosts: fifth, for: 1, spread: 3, repeat: {times: 3, every: 7}}
  - {at: 9, do: replay, hosts: all, record_for: 3, deliver_after: [0.2, 6]}
