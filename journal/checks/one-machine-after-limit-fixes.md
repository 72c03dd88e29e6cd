# The scenarios on one machine, after the fixes at the limits

`d0ca6e42` and `7f328603` ran alternately with seeds 9601 to 9603, on an otherwise unused machine with 32 cores. The four scenarios ran at the same time, each on its own cores and in its own network namespace.

| Scenario (cores) | Measure | `d0ca6e42` | `7f328603` |
| --- | --- | --- | --- |
| `rack-failure` (8) | Lag p99 (ms) | 277; 267; 277 | 268; 276; 299 |
| | Cores of acceptors and servers | 2.3; 2.2; 2.1 | 2.0; 2.0; 2.1 |
| `rolling-restart` (8) | Leases lost; late handovers | 0 and 42; 1 and 0; 0 and 0 | 0 and 0; 0 and 0; 0 and 1 |
| | Unknown lookups (%) | 0.93; 0.99; 0.82 | **1.17; 1.59; 1.24** |
| `machines/rack-drain` (11) | Handover p99 (ms) | 140; 121; 112 | 92; 100; 117 |
| | Unknown lookups (%) | 0.40; 0.29; 0.22 | 0.03; 0.05; 0.10 |
| `failover/server` (4) | Freeze p99 (ms) | 560; 579; 531 | 543; 550; 550 |
| | Unknown lookups (%) | 0.0005; 0; 0.0005 | **0.16; 0.14; 0.14** |

The two bold rows are worse than in the release. The first has not been traced. In a further run of the second, no call was unknown. The 24 most frequent pairs of observer and holder were watches
of the three servers that had just resumed from their pause of 11 s. That fits [the yielding of watches after a stall](../decisions/load-shedding.md#how-long-watches-yield).
