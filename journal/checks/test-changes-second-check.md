# Second check of the changes to existing tests

An independent checker (a model) read the changes to existing test and build files between `bdf289e` and `b4a9528`, commit by commit, under the rule of
[the first check](test-changes-check.md). No file in `scenarios/` changed, and `bench/sim/testdata` only gained files. Verdicts come from reading, except where a run is stated.

## Less strict

| Test | Change | Verdict |
| --- | --- | --- |
| `TestKillPipeKeepsWriterAboveReaders`, for `TestRepeatingKillPipeSignalsAfterItsDescriptorsClose` | The old test saw the second signal kill a process. The new one only compares descriptor numbers. | Breaks the rule. In a run with `/dev/null` in place of the spare reader, so that its close sends no signal, every existing test of `internal/frontend/supervisor` passed. A test that closes the writer, arms a reader and then closes the spare reader failed there, and passes on the real code. It was added as `TestKillPipeSignalsAgainWhenSpareReaderCloses`. The new test does detect a wrong order. |

## Changed with a rule of the product

| Test | Change | Verdict |
| --- | --- | --- |
| `TestContinuousPushRefusesRestoredStore` | It expects `ReasonUnconfirmed`, not `ErrUnverifiedStore`, and adds the original store. | As strict: the acceptor must still have no map. In a run without the confirmation, both checks failed. Only the first acceptor's reason is compared. |
| `TestFormerHoldersAreFoundBesideCurrentOnes`, for `TestFormerHoldersCountOnlyInFrozenCell` | Former holders are now expected beside current ones, and a silent one as `IsSilent`. | The old expectation was the defect (bug 156). The new test compares an exact result for seven servers, not three, at two members. |
| `TestSearchAsksOwnPodAndUnknownSeedFirst`, for `TestSearchAsksOwnPodFirstAndSeedsLast` (changed in `e56445f`, before this range) | The seed is second, not last. | As strict: its position is exact, and the other checks and the seed of the generator stay. |
| `TestMemoryIsFlatUnderChurn` (changed in `9430f74`, before this range) | The standby ends its session every second, and stops before the last check. | A changed workload with the same sizes, duration and limits. A wait now lasts as long as its session, so the old workload is no churn. In a run without the session ends, 200,000 records stayed; without the stop, 2.4 MB stayed, with no record, against a limit of 0.4 MB. The test no longer shows that memory is returned while a standby keeps running. |

## As strict or stricter

| Tests | Verdict |
| --- | --- |
| `testOverlappingDrains` | The same steps, order, lease duration and assertions, moved into helpers. |
| `TestChangeIsAbortedBeforeStrandedHolderLosesLeases` | The same 16 seeds, fault and delay. It also requires that every volume is held. In a run without the abort, it failed. Its failure message no longer names the seed. |
| Mutant "C2 joint version is withheld" | It follows the check to `sync.go`, with the same test and expected output. In a run, it lost a healthy lease. |
| Mutant "R7 renewal" (changed in `ba2b760`, before this range) | It follows the new expression, with the same replacement, test and expected output. In a run, the takeover was 13.7 s late. The other two R7 mutants are unchanged. |
| The C4 mutants | Stricter: the incarnation has two mutants, and the unattended push a new one. |
| `TestGenerations`, `waitForRegistration`, `holdLease`, `testOversizedRequests`, the transfer and SIGTERM tests | Restored as the first check's last section says. |
| `TestNoTransferReleasesLeaseInUse` | It keeps the holder's actions, and adds a standby and a check that versions do not fall. |
| `TestLeaseIsWonAndKeptAmongCPUBoundGoroutines` | The old cases keep their load and stay fatal. The mark of bug 53 covers one check of a new case. |
| `TestSlowGuardUsesLatestDeadline`, `TestPushWithholdsJointVersionWhileNewMembersAreDown`, `TestEvidenceForSuspension`, two mutants in `replica`, the example's tests | Helpers, moved code and a new parameter. |
| `TestBulkAcquisitionOnNarrowLinkConverges` | New in this range. `-short` skips it, so it does not run under the race detector. |
| Makefile | Only `go list -e`. |

The changes from `b4a9528` to `5a8381b` were read too, and not run. `TestWriteOfDeadVMIsNotRepeated`, `TestChangeIsAbortedIfHolderDoesNotReachJoiningMembers` and the mutant
"R10 repair" are as strict. `TestTokenNearTheLimitSurvivesReplacementOfTheCell` is stricter: its mark became an assertion.

## Tests with their fix reverted

Each part of a fix was reverted alone in a copy of `b4a9528`, with one run each.

| Bug | Reverted | Test | Result |
| --- | --- | --- | --- |
| 93 | The version request and its search | `TestRunningClientsFollowReplacementOfAllAcceptors` | Fails: the idle client keeps the old map. |
| 93 | The poll of `map_file`; that of the configuration file | `TestClientThatKnowsNoRunningAcceptorFollowsItsFiles` | Fails for each. |
| 93 | The decision to ask; the limit on searches | `TestVersionCheckerAddsBoundedLoad` | Fails for each. |
| 107 | The turns | `TestFetchDownloadsOneMapAtATime` | Fails: 30 s against 2.2 s. |
| 107 | The timeout that counts only time without data | `TestFetchTimesOutOnlyWithoutData` | Fails. |
| 107 | The doubling of a turn; the queue that concurrent fetches share | All of `internal/node/control` | **Passes** for each. |
| 107 | The client's shared queue, together with the cancellation by a new map | The root package's tests with `Map` or `Follow` in their names | **Passes.** |
| 108 | The wake-up in `Watcher`, `wakeCaller`, `LookupAsync` and `OnEnded` | `TestAnswersEnablePreemption` | Fails for each. |
| 112 | The limit on terms | `TestNotifierKeepsBoundedNumberOfTerms` | Fails. |
| 112 | The limit on clients; that on pushes | `TestWaitTableBoundsClientsAndWorkPerStep` | Fails for each. |
| 112 | All three limits | `TestFormerWatchersDoNotDelayMassHandover` | **Passes.** It covers the second engine's older limits on a burst, and fails if those are removed too. |
| 116 | The wait for the loop's start | `TestLookupAsyncCallsBackAtClose`, `TestLeaseSetReturnsAllFinalEventsAtClose` | Both fail. |
| 116 | Waking callers last | `TestLeaseSetReturnsAllFinalEventsAtClose` | Fails: 65 of 500 events. |
| 116 | The removal of a refused volume | `TestWatcherAddRetriesVolumeAfterLimit` | Fails. |
| 116 | The zero option; the negative timeout | `TestAcquireChecksItsOptions` | Fails for each. |
| 133 | The comparison in `checkExitCredential` | `TestExitReportNeedsCredentialOfLastOwner` | Fails. |
| 133 | The call of `checkExitCredential` in `ReleaseExited`, which restores the bug | The same | **Passes.** It calls only the helper, and no test expects that error from `ReleaseExited` or `release-exited`. `TestReleaseExitedRefusesCredentialOfAnotherServer` was added for it. |
