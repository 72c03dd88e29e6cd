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
