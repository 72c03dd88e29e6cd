schema: 1
name: successor-releases-at-once
summary: The successor released before its yielding predecessor had registered, and took the lease back.
seed: 618
duration_s: 4
topology: {zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}], rtt_ms: {rack: 0.1, pod: 0.25}}
volumes: {count: 20}
clocks: {drift: extremes, ppm: 10000}
events:
  - {at: 1, do: handover, volumes: all}
  - {at: 1.004, do: handover, volumes: all}
