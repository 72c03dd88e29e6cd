# Bug 61: rare random schedules break P4, P5 or P7

- **Found by:** `volease-bench random`.
- **How it showed:** In the release, seeds 539950, 70570058 and 70769237 failed and had not been traced. All three pass now, though a seed does not give the same
  run in another engine. [liveness.md](../../decisions/liveness.md) traces the last two.
- **Cause and fix:** [contention.md](../../decisions/contention.md) has the classes that were corrected, and those that remain.
- **Tests:** `TestRegressionSchedules` has a schedule per corrected cause.

## Still open

`TestRareOpenSchedulesBreakOnlyProgress` marks it, with the schedules in `bench/sim/testdata/open`.

Of 15,000 dense schedules from seed 810000000, 8 broke these promises before the fixes of bugs 57, 59, 60 and 77, and 6 after: 810000866, 810003464, 810004669,
810009463 and 810009956 (P5), and 810012774 (P7). Those were not traced. These two were:

| Dense seed | Trace |
| --- | --- |
| 800001054 | A transfer waits 378 ms for a target that has just been cut off. After the plain release that follows, waiters that have just failed precede the standby. The handover takes 1.024 s. |
| 800001724 | One member of the old cell is wiped repeatedly during a change, and another refuses to vote in the joint cell (C4), though the checker counts it. It now passes with 101 seeds, and is a regression schedule. |

A tester found that the dense seeds 900101237, 900101646 and 8840099, and seed 8840288 with generations, fail too, as they do in `328fa89f`. They are not traced.

With `--failover --transitions`, seed 9102178 has a third candidate crash during a handover, after which the releaser wins again. The checker used to excuse that.

Dense seeds 800002902, 810002502 and 810012169 report `stops_first` after a stopped clock, which is outside the model. In the first and the last, the resumed holder
renews its term (R5) after its successor's has ended, and keeps it beyond the time for which the checker exempts the fault.

## The schedules from seed 12000000

5 of 24,525 ordinary schedules failed, 14 of 10,000 dense ones, and 5 of 3,000 with `--failover`. None broke safety. The benchmark of `d0ca6e42` fails 5 of the dense ones,
and the reduced files of all five ordinary ones.

### The checker counts a wiped acceptor before its enrolment

This explains 11 of the 24: the ordinary seeds 12007419, 12007875, 12016106 and 12022586, the dense seeds 12001040, 12005373, 12007875, 12007916 and 12008847, and 12002065 and 12002547 with `--failover`.
In each, the holder needed a wiped member that still answered `RefusalNotVoting`. That is correct (M2): the holder had no voting majority, so P7 held.

The checker counts a member once its restart wait is over, unless the simulator has recorded that the controller cannot enrol it (`acceptorProcess.isBlocked`).
The duration of an unblocked enrolment is not recorded. In two traces it was about 3 s, with the restart wait at 0.5 s. All 11 have leases of at most 1 s.

`crash-before-enrolment.yaml` fails with 15 of 20 seeds, as it does in `d0ca6e42`. Without `wipe_disk`, it and two others pass with all 20.
No fix was attempted. One would record the time until the enrolment, with a limit so that an enrolment that never happens is still reported.

### Late handovers in dense schedules

Eight broke P5, and none of them does in the benchmark of `d0ca6e42`. Each engine therefore ran them with the other's excuses for a faulty third candidate, which `47aa9137` narrowed.
The last column counts the failures of the reduced file with other seeds, in the current engine and in that of `d0ca6e42`, under the current excuses.

| Dense seed | Current engine, old excuses | Old engine, current excuses | Trace | Other seeds |
| --- | --- | --- | --- | --- |
| 12005480 | Excused | Fails | Two candidates lose power just after the release, and the releaser wins again. | 1 and 1 of 30 |
| 12005662 | Excused | Fails | Not traced | 11 and 8 of 30 |
| 12001993 | Excused | Passes | Not traced | 0 and 3 of 30 |
| 12008468 | Excused | Passes | Not traced | No comparison |
| 12003053 | Fails | Passes | A member has a former holder's record ([bug 60](bug-60-late-handovers.md)), and another loses packets. Two standbys give up their attempts. | 0 and 2 of 200 |
| 12004818 | Fails | Passes | Of three reachable members, one promises the first waiter, whose link is impaired, and not the next standbys. | 7 and 7 of 200 |
| 12008458 | Fails | Passes | Two of three members promise the first waiter, whose link is delayed, and not the standby. The releaser wins again. | No comparison |
| 12009968 | Fails | Passes | A member's outage ends 0.3 s before the release. The standby needs it, and repeats no prepare to it for over 1.2 s. | 3 and 3 of 200 |

The old excuses hide the first four, and two of those fail in the old engine too. The other four show no regression at these sample sizes, but seed 12008458 has no comparison: with other seeds, a host set of its file is empty.
A schedule that repeats its delay passed with 20 seeds in both engines. The old engine has not run all 10,000 schedules under the current excuses.

### The other five

| Seed | Trace |
| --- | --- |
| 12022868 | A partition of 6.8 s ends 1.1 s before the deadline. The holder's last renewals to its three prompt members left 0.15 to 0.38 s before that end, and none followed. |
| 12001500, dense | A holder with a lease of 0.5 s loses two members just after a third has returned. It sent that member one renewal, during the outage, and none in the next 0.66 s. `d0ca6e42` fails too. |
| 12000663, `--failover` | The whole cell and the holder resume from a pause. The holder releases and asks again in that instant, and wins before a standby that has just asked again. `d0ca6e42` fails too. |
| 12001481, `--failover` | A sudden delay coincides with a hold on two members, as in the first class of [bug 518](bug-518-failover-coincidences.md). |
| 12002320, `--failover` | After three other faults, a term stays suspended for 1.6 s after an outage, as others do in bug 518. |

Seeds 12022868, 12001500 and 12009968 share a symptom: no retransmission reaches a member in time after its outage. Its cause was not found, and no fix was attempted.
Only the class of the wiped acceptors has a schedule that fails with most seeds.

## Rejected prototypes

| Change | The two marked schedules of that time | Cost |
| --- | --- | --- |
| A standby check waits 150 ms instead of 300 ms | 800001054 passes | Four tests of `test/protocol` fail. Under loss, 90 of 30,000 checks miss a live standby, where 1 may. |
| A releaser yields for 2 s instead of 900 ms | Both still fail | Not measured |

The untraced seeds have had no attempt.
