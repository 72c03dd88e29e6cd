# Bug 56: a rack's drain or failure overloaded the engine (partly open)

Found by a review of the release `27295ca` (a model). The cause and the fix are in [second-engine.md](../../decisions/second-engine.md).

These are three alternating runs on real processes, with seeds 77101 to 77103. Four scenarios ran at a time on one 32-core machine.
In two runs of `f38fa43` its CPUs waited 48 and 97 s in all for the host; in those of the release, 1 to 14 s.

| Scenario | Cores | `27295ca` | `f38fa43` |
| --- | --- | --- | --- |
| `machines/rack-drain` | 11 | 5 to 31 leases lost; 20,370 to 27,109 late handovers | None lost; **1,966 to 8,158 late handovers**, at most 1.44 s |
| `machines/rack-power-loss` | 11 | One run lost 1 lease | Passes |
| A drain at 2 Mbit/s | 9 | 4 to 104 late grants | Passes |
| `rack-failure` | 4 | All fail; 0 to 4 leases lost | Passes |
| `rolling-restart` | 8 | All fail; 0 to 5 leases lost | Passes |
| `retry-storm` | 8 | Passes; 3.0 to 6.1% unknown | Passes; **5.1 to 18.6% unknown** |

The runs took 23% more CPU time. `TestDrainOnSaturatedCoresHandsOverInTime` marks the late handovers.

The same scenarios at `87c3d54`, after the channel's changes for bugs 189 and 204, with seeds 88201 to 88203. The CPUs waited 6 to 18 s for the host; for the release, 1 to 11 s.

| Scenario | `27295ca` | `87c3d54` |
| --- | --- | --- |
| `machines/rack-drain` | 5 to 30 leases lost; 18,436 to 21,685 late handovers | None lost; **0, 20 and 737 late handovers**, at most 1.07 s |
| `machines/rack-power-loss` | Passes | Passes |
| A drain at 2 Mbit/s | 10 to 98 late grants; 0 to 2 leases lost | Passes |
| `rack-failure` | All fail; 0 or 1 lease lost | Passes |
| `rolling-restart` | All fail; 0 to 7 leases lost | Passes |
| `retry-storm` | Passes; 3.7 to 4.6% unknown | Passes; **4.8 to 23.7% unknown** |

These runs took 26% more CPU time.

The same scenarios at `0a10bf2`, with seeds 99301 to 99303, in that order in each list. Each commit's own checker judged its runs.
The CPUs waited 62, 2 and 86 s for the host; for the release, 26, 2 and 134 s. Only the second pair of runs had a quiet host.

| Scenario | `27295ca` | `0a10bf2` |
| --- | --- | --- |
| `machines/rack-drain` | 44, 1 and 7 leases lost; 25,698, 16,731 and 16,672 late handovers, at most 4.22 s | None lost; **2,994, 4,080 and 4,944 late handovers**, at most 1.23, 1.31 and 1.54 s |
| `machines/rack-power-loss` | The third fails: 15 leases lost, 3 late handovers | Passes |
| A drain at 2 Mbit/s | 3, 179 and 11 late grants | Passes |
| `rack-failure` | 15, 0 and 16 leases lost; 0, 0 and 6 late handovers | Passes |
| `rolling-restart` | 1, 4 and 32 leases lost; 570, 233 and 28 late handovers; 37, 0 and 987 late grants | None lost; **two fail: 1, 0 and 1 late handovers; 0, 0 and 4 late grants** |
| `retry-storm` | The third loses 1 lease; 4.9, 3.5 and 7.4% unknown, 0% outside the surge | Passes; **28.1, 4.0 and 32.8% unknown**; outside the surge **6.4**, 0.003 and **13.5%** |

| Measure | Target | `27295ca` | `0a10bf2` |
| --- | --- | --- | --- |
| Takeover lag p99 (ms), `machines/rack-power-loss` | 350 | 591, 540, 1,899 | 319, 301, 289 |
| The same, `rack-failure` | 400 | 1,937, 915, 2,474 | **695**, 397, **460** |
| Unknown lookups (%), `machines/rack-drain` | 0.1 | 1.30, 0.81, 0.82 | 0.05, 0.03, 0.09 |
| The same, `machines/rack-power-loss` | 0.1 | 0.70, 0.38, 1.21 | 0, **2.40**, 0 |
| The same, a drain at 2 Mbit/s | 0.1 | 6.74, 6.68, 8.00 | **0.11, 0.25, 0.18** |
| The same, `rack-failure` | 0.1 | 6.55, 2.85, 3.28 | **4.11, 0.41, 1.56** |
| The same, `rolling-restart` | 0.1 | 4.59, 3.53, 5.10 | **1.27, 0.89, 1.52** |
| CPU time of all six scenarios and their checks (s) | | 1,929, 1,719, 1,950 | 2,358, 2,151, 2,582 |

The median CPU time is 22% higher. At `0a10bf2` the checker also exempted 5, 6 and 9 grants from the 5 s limit in `rack-failure`, and 5,974, 0 and 1,744
in `rolling-restart`. The release had exemptions in every run of both; their counts were not recorded.
The two failures of `rolling-restart` coincide with the long waits for the host. Their histories were not kept, so the cause is unknown.

To look for a regression, `427732d` and `8cf58dc` ran alternately with the same three seeds. Only two scenarios ran, together on disjoint CPUs:
`rolling-restart` on 8 cores and `machines/rack-drain` on 11. No run lost a healthy lease, and late handovers were the only violations.

| Scenario | Measure | `427732d` | `8cf58dc` |
| --- | --- | --- | --- |
| `machines/rack-drain` | Late handovers | **9,422, 197, 683** | **7,220, 79, 1** |
| | Handover p99 (ms) | 1,960, 987, 1,045 | 1,447, 968, 940 |
| | Longest handover (ms) | 2,046, 1,099, 1,101 | 1,537, 1,118, 1,058 |
| | Unknown lookups (%) | 0.090, 0.031, 0.040 | 0.095, 0.027, 0.031 |
| `rolling-restart` | Late handovers | **1**, 0, 0 | 0, 0, 0 |
| | Grants exempted from the 5 s limit | 3,382, 0, 0 | 1,133, 1,328, 0 |
| | Handover p99 (ms) | 8,274, 756, 786 | 972, 865, 689 |
| | Longest handover, whether or not the 1 s limit applied (ms) | 11,313, 11,291, 10,637 | 11,258, 11,200, 10,733 |
| | Unknown lookups (%) | **1.125, 0.910, 0.815** | **1.111, 0.662, 0.556** |
| Both | CPU time, with the checks (s) | 1,128, 1,029, 1,045 | 1,084, 1,080, 1,033 |
| | Time that the CPUs waited for the host (s) | 1.3, 0.6, 0.8 | 1.4, 5.9, 0.8 |

Every exemption had the same reason: the previous holder's release did not reach the acceptors. `machines/rack-drain` had none.
Its earliest reported late handovers followed releases at 8.001 to 8.015 s; the drain starts at 8 s.
The late handover in `rolling-restart` followed a release at 98.294 s, 13 s after the whole fleet began to restart. Its cause is unknown.

These runs show no regression from `427732d` to `8cf58dc`: `machines/rack-drain` fails at both, and varies far more between runs than between commits.
A late handover in `rolling-restart` occurs at `427732d` too, and without long waits for the host. The late grants did not recur.
Three pairs of runs cannot exclude a rare regression, or one that needs a busy host. No test reproduces the failures of `rolling-restart`.

With [paced drains](../../decisions/drain-pacing.md), six runs of `machines/rack-drain` on 11 cores had no late handover, and one of three on 6 cores had 104. On 6 cores, 9 to 10% of the lookups were unknown. A forced drain is not paced.
