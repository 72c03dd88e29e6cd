# Check of the changes to existing tests

An independent checker (a model) read the 76 test and build files that were changed or deleted between `9430f74` and `bdf289e`. The rule: a fault
test keeps its limits, timing, workload and seed; a wrong test is replaced only by one as strict; tests of a removed feature go with it; and the mark
of an open bug covers one check. No file in `scenarios/` or `bench/sim/testdata` changed. Verdicts come from reading, except where a run is stated.

## Less strict

| Test | Change | Verdict |
| --- | --- | --- |
| `internal/membership/reconfig`, mutant "C4 push names the incarnation" | It removes the incarnation from the signature and from the nonce, not from the signature alone. | Breaks the rule. In a run with only the first edit, all of `internal/node/control` passed. The nonce needs only a member key, so the signature needs its own test. |
| `internal/frontend/agent/e2e`, `TestGenerations` | One answer to the current question had to give the lease. Answers now repeat for 30 s. | Breaks the rule: an agent that drops timely answers passes. |
| The same package, `testShutdownWaitsForConfirmation` and the transfer tests | The lease lasts 10 s, not 3 s. | Breaks the rule for the SIGTERM test, whose limit is the lease's deadline. The transfer tests gained checks. |
| The same, `waitForRegistration` | A standby has 30 s to register, not 2 s. | A looser limit in the set-up. The withdrawal after the fault keeps 2 s. |
| The same, `holdLease` | It waits as a standby for up to 30 s. The first try had to win. | Looser set-up. `runAgentDaemon` still requires a first try to win. |
| The same, `testOversizedRequests` | A second connection sends keep-alives throughout. | A changed workload: a flood that outlasts the keep-alive timeout no longer fails it. The other checks stay. |
| The same, `TestFullAgentRestarts` | Its time limit is marked as bug 125. | Allowed: one check, and lost or missing leases stay fatal. The mark also covers the first acquisition, and only the 30 s timeout bounds the delay. |
| `test/replicas`, the shuffle in `TestMixedWireFormatsAreSafe`, property-based tests under `make` | Random seeds became 1. | Each run is as strict, but repeated runs no longer try new cases. No target draws new seeds. |

## Changed with a rule of the product

| Test | Change | Verdict |
| --- | --- | --- |
| `TestTransferWaitsForLatePrepareOfTarget` | The fault drops only prepares, not all datagrams. In a run, the old form failed. | A narrower fault. The old target reached no majority and must now be refused, which `TestStandbyWithoutMajorityDoesNotConfirm` checks. |
| `TestCreditGrowsOnlyWithTimelyAnswers` | A late answer comes 30 ms later. In a run, the old form failed. | Follows `MinLookupBase` (bug 139), with the same margin. |
| `test/audit`, "standby answer" | A drained standby need not confirm. | A new exemption, for bug 99. It lasts for the rest of that claim, also after a resume. |
| `TestStoredMapNeedsMajorityIncludingItself`, `catchup_test.go` | Only a provisional directory needs a majority. | Follows bug 62, and new tests cover the other case. |
| Mutant "C2 new members are ready" | It is detected by a wrong step, not by lost leases. | The new mutant "C2 joint version is withheld" has the lost leases. |
| `TestFloorRisesAfterJointStepWithoutPause` | The case of an announced map is gone. | Removed with `ObserveNewerMap`. |
| Service address, deny list format, order of map sources, `usage.txtar`, verdict texts, the fence's API, the out-of-model fault's time | New expected values. | As strict. |

## As strict or stricter

| Tests | Verdict |
| --- | --- |
| Moves, joint IDs, the G6 mutants, the restart with the same token | Removed with their features. `TestAdvanceExcludesStaleReplica` no longer accepts a timeout. |
| `TestRetransmittedProposesAddAtMostQuarterOfFirstGrant`, with a 5 s lease for 10 s | Needed. In a run, the old form missed its mutant and the new one detected it. |
| `TestStaleReplicaIsRefused` | It also drops pushes, so that the stale claim keeps competing. |
| The rest of `test/audit` | Stricter: bounded exemptions, more bad histories, and every workload runs. |
| `internal/frontend/supervisor`, the other agent tests, `replica`, the runbooks, the simulator's scenarios, the remaining files | New cases, waits for states instead of sleeps, and skips that fail in CI. |
| The marks of bugs 64, 65, 67, 76, 78, 106 and 135 | Each is in a new test and covers one check. That of 78 accepts any error. |

## Makefile

| Question | Verdict |
| --- | --- |
| Does every package still run? | Yes. `test` and `test-race` list all 80 packages, and `test-long` the same 12 as before. `internal/frontend/agent/e2e` now runs all its tests under the tag `long`. |
| Do the tests of starved processes still run? | Yes. They create their own load or CPU limit, and no filter omits them. No test in a CPU-bound package calls `time.Sleep` or `WaitUntil`, or starts a node. |
| Can `check` hide a failure? | No. A failure in its first command stops it, and the test cache keeps only passes. |
| Can another target? | Yes. Make ignores a failure of `$(shell go list ...)`, and the empty list then selects only the root package. In a run with a conflict marker in one import block of `test/runbooks`, `make test` exited with 0 and omitted the other real-time packages. `test-race` and `test-long` have the same flaw; in `check`, `lint` should catch it. `go list -e` would keep the list. |

## Restored afterwards

The developers wrote this section after the check. The verdicts above are unchanged.

| Test | Now |
| --- | --- |
| Mutant "C4 push names the incarnation" | Two mutants. `TestPushSignatureNamesIncarnation` detects that of the signature, and `TestPushNonceNamesIncarnation` that of the nonce. |
| `TestGenerations` | One answer to the current question must give the lease, as before. |
| `testShutdownWaitsForConfirmation`, and the three tests that replaced the transfer tests | They run in `TestAgent` with a 3 s lease. The SIGTERM test keeps its new wait for the standby's registration. |
| `waitForRegistration` | 2 s, as before. |
| `holdLease` | The first try must win, as before. It keeps its new wait for the first extension. |
| `testOversizedRequests` | No second connection sends keep-alives, as before. |
| Makefile | It uses `go list -e`, so a package that does not compile stays in the list and fails. |

On 2 cores, the restored end-to-end tests passed five runs, and five with the race detector, which omits `testOversizedRequests`.
The mark of bug 125 and the fixed seeds stay. `RAPID_SEED=0 make test` draws new cases for the property-based tests.
