# Check of the tests that were changed for reliability, and of four merged branches

A reviewer (a model) that wrote none of these changes read them under the rule of [the first check](test-changes-check.md). They are those from `24cad5c5` to `28a8ba5c`,
and the earlier ones that the tables name. It wrote the corrections itself, so nobody else has checked them.

## Less strict, and corrected

| Test | Finding | Correction |
| --- | --- | --- |
| `TestFastFailover/faults` of the agent | Two late beacons at any time, on the cluster that all cases share, lifted the limit of 1.5 s for every later case. A run could pass without one judged takeover. | Only the late beacons of a slow trial count. They make it void, and one of six trials must meet the limit. |
| `TestDeadHolderDoesNotHideOthersInBatch` | A host delay also voided a lookup that named the closed client, which is a wrong answer. | That is fatal in any trial. |
| [Bug 203](../bugs/fixed/bug-203-lookup-names-ended-agent-lease.md) | Its test was deleted. The bug is still fixed, but a mutant that brings it back passed all unit tests of the agent. | The test is restored, and detects that mutant. |
| [Bug 237](../bugs/fixed/bug-237-stalled-disk-blocks-next-map.md) | Its test was replaced by one of the opposite rule, and **the product loses leases again**. | [Bug 612](../bugs/fixed/bug-612-failed-disks-during-change.md). |

## Repeated trials are less strict for intermittent bugs

`testenv.RequireTimedPromise` repeats a failed trial if a thread woke later than the promise assumes. It is no plain rerun: it needs independent evidence that an assumption
was broken, a failure without that evidence is final, and one of six trials must pass. It can therefore not excuse a check into judging nothing, and it detects a bug that shows in every trial.

It is asymmetric, however, because a delayed trial that passes counts. Suppose that a bug shows in a share p of the trials, and the host is late in a share q.

| p = 0.5 | q = 0 | q = 0.5 | q = 0.9 | q = 1 |
| --- | --- | --- | --- | --- |
| Runs that detect the bug | 50% | 33% | 10% | 2% |
| The same if every delayed trial were void | 50% | 50% | 50% | None is judged |
| Runs of a correct product that would then fail, with six void trials | 0% | 2% | 53% | 100% |

The monitor takes the longest delay of any CPU during a trial of several seconds, and its limits are as low as 20 ms. So q is probably high beside other tests. It was not measured.
The symmetric rule was not adopted, because it would make a correct product fail by chance. It becomes possible once these tests run on CPUs that no other test uses, where q is small.
The corrected `TestFastFailover/faults` has the same asymmetry.

Two void results are not purely about time: unequal data files in `TestSlowLinkKeepsSecondaryCurrent`, and any failure of the child in `TestLeaseIsWonAndKeptAmongCPUBoundGoroutines`.
A delay can cause both through a failover or an expiry, so they were left.

## As strict, or weaker for a stated reason

| Change | Verdict |
| --- | --- |
| `test/audit` counts saturated CPUs as stalls | It is weaker, since the product's own load can now excuse it. Stalls still excuse nothing above 5% of a run or 20% of a check's cases, and never a safety check or a lost lease. A check without cases fails. |
| The check "resumption", and slow writes as an excuse only for votes | Stricter. |
| Waits for the state `monitored`, for a standby that a majority knows, or for a full renewal; priorities; tmpfs; longer timeouts in tests that cause their own lapse | They establish a precondition, and keep the assertions. |
| `TestFastFailover/stalled_acceptors` begins after a tick | It avoids a stall during a move of terms. `TestMovingTermsSurviveStallOfAllAcceptors` now covers that. |
| The tests of key rotation | The refusals that are gone belong to states from which the command now recovers. The new tests require one new key everywhere and no lost lease. |
| `forced: true` | It keeps the former behaviour of `drain` in every regression trace and in the random schedules. No random schedule therefore uses the product's drain. |
| The product's drain in scenarios | A lease that stays is never late, so only the unchanged minimum counts of handovers prove a drain. `narrow-drain` and `hot-volume-churn` have those. No test has them for the scenarios in `acceptance` and `machines`. |
| `retire-pod`, `grow-and-shrink` | In a simulation of each, the added partition falls into the waves of the retirement. These end at about 95 and 130 s, and an unfinished change fails the test. |
| The corrections of the lookup, replica and protocol tests in `6b0b1e52` | As strict or stricter. One seed changed, so that a marked bug shows every time. |
| `TestFailedWriteIsReportedAndRetried`, `TestOpenAsksAcceptorsIfMapFileIsUnusable` | Each lost a race with its own fixture, and keeps its assertions. |
| `TestNodeWithFailedDiskIsExcludedUntilApplyFindsItRepaired` | The test now tells the repaired node of the map. It no longer shows that the node finds it by itself, which takes up to 45 s. |
| `TestDirectoriesOfPairReleaseMigrate` | It runs each release with its own defaults, and keeps its assertions. |
| Bugs [267](../bugs/fixed/bug-267-ok-to-stop-planned-members.md) and [288](../bugs/fixed/bug-288-ok-to-stop-unreached-planned-member.md) | The probe version is gone, and other tests cover the joint version. |
| [Bug 392](../bugs/fixed/bug-392-slow-secondary-never-resynchronizes.md) | It is still fixed, by reading. **No test covers it.** |
