# Fourth check of the changes to existing tests

An independent reviewer (a model) read the changes between `6108d63` and `eb1c179` that remove chance failures from the tests of
[clients](../decisions/test-reliability-clients.md) and [commands](../decisions/test-reliability-commands.md), under the rule of [the first check](test-changes-check.md).
Independent testers (models) checked the other changed tests. Verdicts come from reading, except where a run is stated.

## Less strict or broken, and corrected

| Test | Finding | Correction |
| --- | --- | --- |
| `test/audit`, evidence of a stall | Every late wake-up was a stall, also if the product occupied the CPU. | Time in the run queue is logged separately and excuses nothing. A run on 3 CPUs had 7 such waits, and one injected pause of 213 ms as its only stall. |
| `test/audit`, extent of the excuses | They had no bound and no count. A stall of 51 ms exempted a whole lookup, standby check or contest, even from a run that would have passed. | Each check is judged without stalls first. Stalls count only up to 5% of the run and 20% of a check's cases, and the verdict counts the excused violations. They must cover a quarter of a failed call, or fall into the last 300 ms of a contest. |
| `test/audit`, "unknown share" | It counted as judged without any answer, also before this range. | It no longer does. |
| `test/audit`, the wait for a lapsed record | When forced, it found none in 2 minutes, and the run failed. Records have not lapsed in a quiet cluster since `9430f74`. The count sees a restarted acceptor that votes before it is refilled. | If no round has begun in that state, an acceptor restarts before the last one. When forced, that worked 4 of 4 times, in 11 to 12 s, and the run passed. |
| The stopped clock in `internal/node/transport` | A mutant that gives every datagram the first one's arrival time failed the old `TestNoDatagramMissesASleepingLoop`, and passed the whole new package. | `TestDatagramIsHandledAfterTheClockHasAdvanced` detects it with a manual clock. |
| `TestEveryAcceptedTaskRunsInOrderWithAFreshInstant` | It passed with a mutant that refuses all tasks of one class. | Each submitter again needs 5,000 accepted tasks, and retries while the queue is full. The mutant fails. |

## As strict

| Tests | Verdict |
| --- | --- |
| Leases of 4 s in the root package | Waits and bounds scale with the lease. Three mutants (bugs 41 and 42, and an outdated watch answer) fail with both durations. |
| Leases of 4 s in `replica` and its example | No bound depends on the lease. A run of `TestRemovingStepFailsTest` detected all 15 mutants. |
| Longer leases in `test/operations` and `lookup.txtar` | They wait for states, and assert no duration. |
| `TestColdStartGrantsEveryLease` | A grant before 2.5 s still keeps the count below 300. |
| `SIGTERM with a confirmation` | The standby must still win between the client's stop and its deadline, which is now later. |
| `TestExitProof` | The same 2.5 s until the grant. Stricter: the first `release-exited` must succeed. |
| `TestTransferNeedsStandby`, `TestLeaseMovesAfterDeadlineWhenRenewalStops`, `TestAccess`, `TestMetricsOfRunningCluster`, `Process.Pause`, the waits for NBD sockets | They establish a precondition that the old tests assumed. The assertions are unchanged. |
| `C_example`, `TestDescendantsExitBeforeRunReturns`, the test of `ListLeases` | The same assertions. Other tests still check that the reported PID is visible. |
| `default_receive_limit`, `tryBlock` | The longer timeouts only guard against a hang. |
| `testenv.WaitUntil` | It can poll once more. The callers whose timeout is a limit have short conditions. |

## Changes between `427732d` and `a7b2504`

Another independent reviewer (a model) read every change to an existing test, mutant or fixture. No limit, timing or seed is weaker, and no file in `scenarios/` changed.

| Test | Verdict |
| --- | --- |
| `TestReadWaitsForUnmirroredWrite` | **Corrected.** It no longer read during a session's first write. It now reads during the first and the second, and its mutant fails (run). |
| `TestKeyRotationStopsAtServerWithUnknownKeys` | **Corrected.** The new setup is needed, but a stop at the new comparison of the acceptors' keyrings would also have passed. |
| `TestFailedOpenUnlocksDirectoryDespiteChildProcesses` | **Corrected.** Of two duplicates, the stricter was deleted. The error must name `volume.json` again. |
| `TestNewTermChecksDisputedStandby` | New in this range, and marked since the revert for bug 400, with the same steps and limit. An unmarked check now bounds the false report. |
| `TestMissedReleaseIsNotCountedAfterRestartOfOtherMembers` | The added copy is right: the harness reports complete evidence, as a node does only after its copy. It checks four members instead of one. A new marked test has the case in which no source knows the release. |
| `TestRefillAwaitsSuccessorOfReleaser` | Stricter: it uses real processes and checks the length of the wait. Without the fix, `status` succeeded after 4.7 s, and the test requires 8.3 s (run). |
| The case "linked files" | That layout is now refused, which two tests require for each state file. The two layouts that remain valid have the old assertions. |
| The searches of the generation model | The same 237,025 and 69,573 states before and after (run). |
| The mocks of `ImportJointGenerations`, `readProcessStates`, `startExpiryCopy`, the agent's fixture | They follow the product's interfaces, with the same delays and faults. |
| The runbooks' `ln`, and the tests of bugs 310, 312, 313, 316, 319 and 324 | Stricter: the real command runs, and the marked checks must now pass. |
| Four mutants, `TestResumedTermDoesNotInheritLaterExpiry`, `checkHandoverAfterJointPush` | The same edits for changed source text, and the same steps in shared functions. |

These tests had never run without their fix. Each failed in one run with the edit.

| Bug | Edit | Failing tests |
| --- | --- | --- |
| 305 | The command sets no `TrustedKeys`. | `TestMapCommandVerifiesPreviousSignerWithClusterPublicKey` |
| 365 | No call of `checkKeyringEdit`. | `TestOutdatedKeyringReusesNoKeyID` |
| 367 | No separate error for a server credential. | `TestRejectedServerCredentialNamesWireFormat` |
| 380 | `WaitForVacancyCopies` compares no versions. | `TestVacancyWaitDetectsCommitDuringLastSurvey`, `TestVacancyWaitReportsBlockerAndEndsAtConflict` |
| 381 | No call of `hasMissedReleaser`. | `TestRefillAwaitsSuccessorOfMissedReleaser` |
| 381 | The census sets no `IsRelease`. | `TestHolderSilencesMarkGenerationRelease` |

The later fix of bug 368 replaced its marked test with `TestHomeOfLostVersionBlocksSecondMemberSet`. The old test stored a version that no command commits any more.
The new one has the same fault and more assertions, and fails without `announceNewMembers` or `waitForAnnouncedAcceptors` (run). It uses the deterministic harness instead of real processes.
The old test has since been restored with its mark, because earlier builds commit that version.
