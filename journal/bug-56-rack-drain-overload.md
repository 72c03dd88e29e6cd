# Bug 56: a rack's drain or failure overloaded the engine (partly open)

Found by a review of the release `27295ca` (a model). The cause and the fix are in [second-engine.md](second-engine.md).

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
