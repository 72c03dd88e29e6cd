# Bug 58: the full fleet lost leases under load (partly open)

- **Found by:** the release's own measurements, listed by a review of `27295ca` (a model).
- **How it showed:** A rolling restart lost 10,084 leases, a rack failure lost 27, and a retry storm made 6 handovers late.
- **Cause and fix:** [second-engine.md](../../decisions/second-engine.md).

## Measured

`volease-bench run scenarios/machines/NAME.yaml --full-scale` at `647c3f9`, once each, on one idle machine with 32 virtual cores.

| Scenario | Healthy leases lost | Late grants | Late handovers |
| --- | --- | --- | --- |
| `steady`, `rack-drain`, `rack-power-loss`, `outage-series` | 0 | 0 | 0 |
| `retry-storm` | **5** | **5,689** | **29** |

## Still open: a retry storm that saturates the CPUs

`TestRetryStormOnSaturatedCoresKeepsPromises` marks it. `TestLookupsRecoverAfterSurgeOnSaturatedCores` marks the slow recovery: on 0.16 simulated cores,
74% of the answers outside a surge of 4 s and the following 2 s are unknown, against 0.3% without the surge. On 0.22 cores they recover in time.

Starved servers have the same cycle without a surge: a missed round makes all their watchers ask them. With steal time on top of a limit of 1.5 times their need,
two of eight fleets stayed saturated, and lost about 8,000 leases each ([the runs](../../decisions/load-shedding.md#after-the-fixes-of-bugs-952-and-1062)).

Acceptors that stay starved also lose leases, in [1 of 16 runs](../../checks/final-measurements.md#starved-acceptors).
