# Check of the tests that the membership and drain redesigns changed

A reviewer (a model) that wrote neither redesign compared these tests with those of `4ef5e91`, under the rule of [the first check](test-changes-check.md).
It wrote the corrections itself, so nobody else has checked them.

## Less strict, and corrected

| Test of `4ef5e91` | Finding | Correction |
| --- | --- | --- |
| `TestChangeIsAbortedIfOnePortIsBlockedForStandby` | It was deleted, and **the product failed it**: the controller examined only holders, so a change completed onto members that a standby could not reach. The simulated controller had a stub in place of the censuses. | A census says which processes wait, and the controller requires their confirmation. The simulation runs the production census code. `TestChangeIsAbortedIfPathIsBlockedForStandby` covers each port and both directions, and `TestChangeWaitsIfStandbyDoesNotReachNewMajority` real processes. |
| `TestChangeIsAbortedIfOnePortIsBlockedForHolder`, `TestStrandedHolderKeepsShortLease`, `TestChangeIsAbortedIfOnePortFailsInJointVersion` | They were deleted. | `TestChangeIsAbortedIfPathIsBlockedForHolder`, `TestChangeIsAbortedIfPathFailsInLastWave`. The product passed. |
| `TestServersThatLoseNothingDoNotStopChange`, `TestSuccessiveProcessesDoNotStopChange`, `TestSilentHolderIsCheckedUntilItsLeasesExpire` | They were deleted. | Restored. The second failed with the first version of the standby check, so a process counts only once it is older than a heartbeat timeout. |
| `TestCensusShowsFailedPathWithinDetectionDelay`, `TestJointDeadlineNeedsBothMajorities` | They were deleted. | Restored, the second for each member set. |
| The mutants of C1, C2 and C5 | They were deleted, as were the tests that detected four of them. | `TestRemovingAnyRuleOfChainOrConfigurationFailsATest` has 16. The others concerned the map store, the probe version and the announcement, which no longer exist. |
| `TestRepliesInFlightDoNotVerifyFailedPath` | It lost the case of a failure that is 400 ms old, which needs no margin. | `TestEvidenceIsNoNewerThanRepliesInFlight`, with 200 seeds. |
| `testReleaseCompletesTransfer` | No other test of the agent showed that a named standby beats an earlier one. | `testNamedStandbyBeatsEarlierOne`. |
| The minimum map versions of `TestScenarioFiles` | They stayed at 5 and 9, which the first of several changes now reaches. | They are 10, 11, 19 and 27, the least that all changes need. |
| `retire-pod`, `grow-and-shrink` | They grew from 55 to 120 s and from 100 to 150 s. Their partitions no longer hit the retirement of the pod. | Each has a second partition during that retirement, and they last 105 and 140 s. |
| `TestWipedAcceptorsRecoverAfterKeyRotation` | It wiped two of five acceptors instead of three, and lost its second phase. | Both follow the automatic case. They now need `cluster recover` (M2), whose duration counts towards the unchanged limit. |
| `TestTruncationDuringWriteOfLastSectorLosesNoData` | Its successor checked the data file alone. | Restored with the failover, on a binary that truncates the file before its write. |
| The mutant "a missed write does not advance" of package `replica` | It could survive, because the first write of a session always advances. | `TestMissedWriteMakesCurrentCopyStale`. |
| `test/audit`, `mixed-versions` | It skipped seven checks, although the previous release now has the same wire format. | All apply. |

## Behaviour that remains weaker, by design

- The old durations of the two scenarios cannot be met. Retiring a pod takes [five waves](../decisions/map-consensus.md) of one restart wait each.
- Without a probe version, a cell becomes joint before its servers are checked. A standby that lacks a majority of the new set cannot win until the abort, after about a minute. An aborted change keeps its finished waves.
- A holder that cannot renew with one joining member stops that change. `TestChangeCompletesIfOnePortOfMinorityIsBlocked` is therefore restored only for the other two ports.

## Violations that `test/audit` reported wrongly

A run with ten times as many handovers had 6 violations of P5 in 76,221 releases, and one wrong standby answer. Four ordinary runs had the other cases.

| Report | Trace | Correction of the judge |
| --- | --- | --- |
| P5: the releaser won again | A draining agent had stayed as a standby, won, and passed the lease on before its client saw the grant. In two of the cases, a watch had named that agent with the token in between. | The releaser may win again within 1 s if a drain ended such a claim in that time. |
| P5: no grant for 2.7 s | The first standby's agent was killed 51 ms after the release. The delay equals that of a new term which its client never saw, but no record proves that term. | An agent that stops just after a release gets the limit of one whose client dies then. |
| Standby answer | The agent had accepted a claim during its drain, and did not confirm. | A standby need not confirm between `drain` and `--resume`. It must afterwards, which was not required before. |
| P6 at the end of a run | A client was killed between the agent's grant and the response to `Acquire`, so it had recorded no request. | An answer may name such a term if its token fits the order. |
| P7 after an agent's pause | A response with no time left was taken for a lease that expired at the call's start. | Only a lease that the client saw valid ends at its deadline. |

With five workloads on 8 CPUs, the audit used about 1,400 CPU-seconds, and a watch was 25 ms late while the CPUs were saturated. It now runs three at a time there.

One run had 5 wrong standby answers while the acceptors took 250 to 570 ms to sync a map on a busy disk. The standbys could not have won then, so `ErrNoStandby` was right, and it is now a known limit.
During `map apply`, the audit measures its own synced writes, and counts those above 50 ms as stalls, within the existing limits. Enforcing a signed map before its write would remove the delay, but changes M2, and was not tried.

## Reproductions on real processes

The reviewer also ran each original reproduction of these bugs once, with `cluster start` in place of `map push`. `make demo` passed from a fresh clone.

| Bug | Result |
| --- | --- |
| 445, 448 | A list with an index column is imported by name, also with semicolons, tabs, quotes or UTF-16. `lookup -` reads the import's output, and exits with 2 for an empty list. |
| 446 | `explain` names the stale copy and its generation. |
| 447 | The watch omitted none of 2,100 terms. Its delay was not measured. |
| 449 | `map plan` refuses to rename a majority in place. |
| 459 | 400 hung or abandoned volumes of 200,000 ended no healthy lease. |
| 460 | The other server lost none of its 500 leases, and its slowest acquisition took 98 ms. |
| 461 | With 1.1 million released volumes, `map apply` took 15.4 s and 23 MiB. Deleting them took 3.7 s, and 30 s later an acceptor's resident memory had fallen from 249 to 158 MiB. |
