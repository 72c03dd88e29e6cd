schema: 1
name: stale-clock-sample-shortens-grant
summary: An acceptance that a stale clock sample had cut to 7 ms completed a grant.
seed: 177054
start: warm
duration_s: 65.540
timing: {lease_s: 10, renew_s: 3}
topology:
  zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: c, pods: [{count: 1, racks: [1, 1]}]}]
  vms: 1
  acceptors_per_rack: 1
  rtt_ms: {rack: 0.1, pod: 2, zone: 0.6, region: 2}
volumes: {count: 6, candidates: 2, skew: {sigma: 0}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: uniform, ppm: 10000, wall_offset_s: 5}
lookups: {replica_poll_s: 3, vm_per_s: 0.5, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: 3000, retry: {after_ms: 100, backoff: 2, limit: 1}}
churn: {create_per_s: 0.25, delete_per_s: 0.25, handover_per_s: 0.5}
host_sets:
  h1: {cell_of: all, part: minority}
  h3: {holder_of: v2}
  h6: {cell_of: v5, part: minority}
volume_sets:
  v2: {count: 1}
  v4: {hot: true}
  v5: {hot: true}
events:
  - {at: 9.166688, do: handover, volumes: all, to: first_primary, over: 0.5, repeat: {times: 5, every: 9.7060}}
  - {at: 9.199405, do: link, from: h1, to: h3, both_ways: true, loss: 0.0500, kbit_s: 8, queue_ms: 2000, spread: 3.4184, for: 11.7986}
  - {at: 17.766111, do: abandon, volumes: v4}
  - {at: 0.615229, do: kill, hosts: c/p0/r1, for: 0.0389}
  - {at: 27.866111, do: link, from: rest, to: c/p0, both_ways: false, delay_ms: [0, 45.0], duplicate: 1, for: 18.9185, repeat: {times: 4, every: 18.9416}}
  - {at: 17.766275, do: power_off, hosts: h6, wipe_disk: false, wall_step_s: [-3600, 3600], spread: 0.4642, for: 2.7890}
  - {at: 17.768941, do: rolling_restart, hosts: all, batch: rack, every: 10.5904, down: [0, 0.9148], drain: false}
  - {at: 2.543056, do: rolling_restart, hosts: all, batch: 1, every: 0.3250, down: [0, 0.3972], drain: true}
