# Chance failures in the tests of commands, runbooks and the audit

A developer (a model) read the real-time tests of the packages below and ran them repeatedly on 5 CPUs: several packages at once, with
`GOMAXPROCS` 2 or 32, and mostly with pauses of 20 to 200 ms of all processes of a test (in `internal/frontend/supervisor`, of the test process only).
The product was wrong twice: bugs [218](../bugs/fixed/bug-218-exit-code-after-late-guard.md) and [219](../bugs/fixed/bug-219-broadcast-missed-after-pause.md).

## Changed tests

| Test | Assumption | Change |
| --- | --- | --- |
| `test/audit` | The host never stalls. One pause of 213 ms failed "standby answer", whose timeout is 300 ms. By design, watches reach within 150 to 200 ms of the limit of "watch interval" many times per run. | See below. |
| `test/audit`, `four-pods` | Some round begins with a lapsed record. Only 2 of 8 did, with or without pauses, and in one overloaded run none. | If none has, an acceptor restarts before the last round. A mere wait [did not work](../checks/test-changes-fourth-check.md). |
| `TestColdStartGrantsEveryLease` | Every server has started 2.5 s after the boot. | All 300 volumes must lack a primary at one instant from 2.5 s on. |
| `TestMetricsOfRunningCluster` | It ends before the keep-alive timeout of 10 s. | It sends keep-alives. |
| `test/operations`, `lookup.txtar` | No process is delayed for about 1 s. Expiry of a healthy lease is not their subject. | Leases of 4 s instead of 2 s, and 3 s instead of 1 s in `TestStatusCountsVotesPerCell`. |
| `TestDescendantsExitBeforeRunReturns` (by reading) | The test sees the descendant within the 1 s before its SIGKILL. | The command checks that it runs. |
| `tryBlock` of `test/runbooks` (by reading) | The exit of the shell is seen within 1 s. | The usual command timeout. |
| `testenv.WaitUntil` (by reading) | No pause falls between the condition and the clock reading. | It reads the clock first. |

## Stalls in the audit

The timing promises assume at most 50 ms of delay, and CPU time for both ends. A stall of the host is a fault that the record lacked.
One sleeping thread per CPU now records each wake-up that is over 50 ms late, and the log lists them. No limit has changed, and a run without
a stall is judged as before. The [fourth check](../checks/test-changes-fourth-check.md) has since limited the effects in this table.

| Check | Effect of a stall |
| --- | --- |
| P4, P5, watch interval, lookup timeout | Its duration does not count towards the limit. |
| Standby answer ("no standby" only), transfer target, rank order, unknown share | A call or contest that it overlaps is not judged. |
| P1, P2, P3, P6, P7, tokens, API contract | None. |

`TestStallCountsOnlyForItsDuration` and `TestStallExcusesNoSafetyViolation` check the first and the last row.

## Runs

The counts include runs before the changes and runs of selected tests. A run of the audit is one workload.

| Package | Runs | Failed | Cause |
| --- | --- | --- | --- |
| `internal/frontend/supervisor` | 37 plain, 18 race | 1 | Bug 219 |
| `cmd/volease` | 15 plain, 10 race | 0 | |
| `cmd/volease-bench` | 28 plain, 10 race | 1 | Overload: the cold start, and late handovers and lost first grants in `TestEveryEventKeepsThePromises` |
| `internal/membership/bootstrap`, `internal/node/keyring`, `internal/membership/mapstore` | 9, 5, 27 | 0 | |
| `launcher`, `multimachine`, `node`, `sharedstate` of `bench/scenario` | 120 each | 0 | |
| `test/operations` | 18 plain, 5 race | 1 | Overload: the short leases and the keep-alive timeout, before their changes |
| `test/runbooks` | 10 plain, 2 race, 12 long | 1 race, 6 long | Overload |
| `test/audit` | 20 | 4 | One pause before stalls were recorded; overload in three. The last 8 passed, 7 of them with a pause every 2 s. |
| `test/install`, `peers` | 1, 11 | 0 | |

## What remains

"Overload" means that the 5 CPUs were saturated by other packages or a second copy. The tests of P4, P5 and P7 then fail, and their limits are unchanged.
`test/runbooks -tags long` needs 370 CPU-seconds. Without other load it passed with 12 parallel tests on 5 CPUs, and it failed in 5 of 5 runs beside a second package and an audit.
Its loads begin with first grants of about 1 s (bug 59), so a stall of that length fails them. Only the audit records stalls.
