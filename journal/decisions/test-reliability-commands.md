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

## Second pass: the agent and the operator's commands

A developer (a model) ran `internal/frontend/...`, `cmd/volease` and `test/{containers,install,operations,snippets}` on 8 CPUs, three to five packages at once.
A *stall* here is a real-time busy loop on one CPU or on all, of 30 to 300 ms every few seconds. Unlike SIGSTOP, it does not disturb the tests that pause processes.

| Test | Failed | Cause | Change |
| --- | --- | --- | --- |
| `TestExplainNamesStaleCopy` | 7 of 96 | The product: [bug 586](../bugs/fixed/bug-586-holder-listed-as-stale.md). | Fixed. The test checks the first output for a free lease, so a failure shows that output. |
| `TestFastFailover/stalled_acceptors` | 16 of 24 if the stall began just before a tick | The tick merged small groups, and a lapse during a move ends the term (F7). | The stall begins after a tick. The product now merges only after the tick's answers (bug 592). |
| `TestFastFailover/faults` | 6 of 10 with `-race` | Sixty processes started at once. Their late beacons rightly delayed the reports by up to 3 s (F13). | The pairs start one at a time, at a higher priority. The limit of 1.5 s applies unless the monitors have counted two late beacons. |
| The same test | 1 of 24 | A client missed its session timeout. Probably a write to its mapped file waited for the disk. | The records are in memory. |
| `TestFastFailoverIsVisible` | 1 of 4 in overload | A report that late beacons had delayed came after the expiry of the record. | The record has 4 s left, and the server is monitored, when the fault begins. |
| `TestProvenExitReleasesLeases`, `TestExitProof`, `TestAbsentClient/hung_after_a_wait` | Once each, with stalls | Their limits assume at most 50 ms of delay. A standby that is 900 ms late also loses volumes to a restarted daemon (S4). | They use `RequireTimedPromise`. |
| Transfers, drains and evictions | By reading | `HasStandby` needs one member, and a majority can then deny the standby check. | `waitForStandbys` and `countCandidacies` wait for a majority. |
| `TestOverload`, `TestShutdownWithdrawsAllStandbys` | Once, in overload | They sent no keep-alive for 10 s. | They send them. |

A rack of its own for each agent did not work. The agents of finished cases then looked like a mass silence (F9), and a monitor reported nobody although no beacon was late.
A delay of 30 to 230 ms in each `fsync` of the maps and state files failed no test. The limit of 1.5 s was waived for 0 of 140 takeovers without stalls, and for 20 of 301 with them.

With six packages at once, 14 parallel tests each and stalls for 15% of the time, these still fail with `-race`: the bulk cases, whose new terms expire, `TestWatch/too_many_calls`,
whose writes time out after 5 s, single transfers, whose standby has 300 ms, and `TestFastFailoverIsVisible`, whose server stays in its hold-down.

## Third pass: the runbooks

A developer (a model) ran `test/{operations,runbooks,snippets,install,generations}`, `replica` and its example, and the supervisor's, nodes' and support packages,
with two or three lanes of CI at once on 6 CPUs. A lane thus had 3 or 2 CPUs instead of 8. In some runs, single processes also paused for 20 to 120 ms at random. No product code changed.

| Test | Failed | Cause | Change |
| --- | --- | --- | --- |
| `TestRollingUpgrade`, and by reading every test with an `agentLoad` | 15 of 18 with 2 CPUs for 12 tests | Each daemon made 300 `Acquire` calls in sequence, and no `KeepAlive` meanwhile. That counted towards the limits of P4 and P5. | One call: 0 of 12. A wait with the limit of 1 s took at most 79 ms in a whole run. |
| `TestVolumesMoveUnderLoadAndOutliveTheirPod` | Once, with pauses | It required the health `ok` during handovers of volumes of the inventory. `status` rightly counted one without a primary. | Handovers pause for that check. |
| Tests with a `load` | 1 of 3 long runs, with 2 CPUs | All parallel tests acquired their volumes at the same time, in one process. | One bulk acquisition at a time. Its gain was not measured separately. |
| The long runbooks | By reading | Beside them, an earlier release of the example and `go install` were compiled, and `lintian` ran. | `build-long-tests` builds that release. `test/install` runs its builds and `lintian` at niceness 19. |

Only `test/runbooks` failed. `test/operations` passed 20 runs, `replica` 14 and `test/install` 5. `TestAdminHostMovesPrimariesAndRemovesCopies` and
`TestRolledBackDataFileIsNeitherServedNorCopied` passed 60 runs with `-race` and 60 without. No port was in use.

These failures remain. Each needed pauses, or saturated CPUs:

- A handover in a `load` has a contested first grant of about 1 s (bug 59), which a change of the cell can delay further. With pauses, such a term had as little as 206 ms left, and one expired.
  With `-race`, three or four tests lost leases in 3 of 7 runs, which had 2 or 3 CPUs together with `test/operations`. `TestTwoOperators` did so in 1 of 30 runs with 2 CPUs.
- While some members have not stored a new map yet, `volume list --without-primary` finds no quorum and looks up every volume. A lookup that fails then is listed as `no_majority`.
  That failed `TestVolumesMoveUnderLoadAndOutliveTheirPod` once in about 30 runs with pauses. Eight copies of that test on 2 CPUs failed in 33 of 48 runs, in both ways. Asking the late members again was not tried.

Delaying each `fsync` with `strace` did not work: it stalled whole processes for tens of seconds, so those runs were discarded.
