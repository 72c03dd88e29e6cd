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

## Rejected prototypes

| Change | The two marked schedules | Cost |
| --- | --- | --- |
| A standby check waits 150 ms instead of 300 ms | 800001054 passes | Four tests of `test/protocol` fail. Under loss, 90 of 30,000 checks miss a live standby, where 1 may. |
| A releaser yields for 2 s instead of 900 ms | Both still fail | Not measured |

The untraced seeds have had no attempt.
