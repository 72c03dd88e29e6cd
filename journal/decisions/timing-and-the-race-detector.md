# Timing and the race detector

## Problem

Two of four submissions had failed in tests that fail only now and then. The likeliest ones judged P4, P5 and P7 in programs with the race detector, which
need several times the CPU time. The mark of bug 63 also needed a failure among 60 cases, of which 3.5% fail, so any change of the datagrams had a 12% chance to fail it.

## Options

| Option | Result |
| --- | --- |
| Fewer parallel tests, priorities and smaller loads | Earlier passes tried these; see [the scenarios](test-reliability-scenarios.md). They lower the rate, and cost time. |
| Longer limits with the race detector | Not built. Each limit would need a second value, and any value can be exceeded. |
| Judge only races and safety with the race detector | Chosen. `make test` runs the same tests, with equal or larger loads and all their limits. |

`testenv.JudgesTiming` guards the lost leases of the runbooks, `RequireTimedPromise`, the agent's takeover time, and the scenario tests of `volease-bench`. Those still fail for any
check but `grant_in_5s`, `release_at_once` and `healthy_leases_lost`, and for a run that cannot be judged. The mark of bug 63 runs its 60 cases, and then up to 540 more until one fails.

## Result

Each row is one run with `-race -short` on 2 CPUs, at three to six times the density of CI.

| Package | Parallel tests | Failed before | Failed after |
| --- | --- | --- | --- |
| `test/runbooks` | 12 | 4 | 2 |
| `cmd/volease-bench` | 12 before, 6 after | 10 | 0 |

The two rows of `cmd/volease-bench` are not comparable: with 12, five of its runs could not even start their clusters or be judged. The two remaining failures were lookups that were unknown
for a second, and a token that had changed with a lost lease. The test's own lookup and the token are guarded too now. A `volease lookup` of a starved server can still fail a runbook.

## Check

A tester (a model) who had not written the change found that CI still judges every deadline as strictly, and that the race detector's build keeps the checks of overlaps, token order and stale lookups.
That build had also lost P8's check and a simulated case, which are restored. It still omits the scenario tests' own counts, and every error of a timed trial, such as a failed `Transfer`.
