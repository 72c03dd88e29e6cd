# The fleet of the end-to-end tests, which append their own duration, sets and events. Short
# leases keep the restart wait and the takeovers short.
schema: 1
seed: 7
timing: {lease_s: 3, renew_s: 0.5}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [3, 3, 3, 3, 3]}]}]
  acceptors_per_rack: 1
  vms: 2
  rtt_ms: {rack: 0.1, pod: 0.25}
volumes: {count: 300}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 3600}
lookups: {vm_per_s: 100, hot: {keys: 2, share: 0.1}, missing_share: 0.01, retry: {after_ms: 100, limit: 1}}
