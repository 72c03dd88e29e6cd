# Bug 60: late handovers

- **Found by:** a review of the release `27295ca` (a model); these were known limits.
- **How it showed:** A handover missed the second of P5 in the cases below. The tests are in `test/protocol`.

| Case | State | Test |
| --- | --- | --- |
| Candidates preempt each other at tens of ms | Gone: members promise in one order (S3) | `TestCandidatesOnLongPathsDoNotPreemptEachOther` |
| A second release | Gone: waiters stay registered (S1) | `TestSuccessiveReleasesReachEachStandbyAtOnce` |
| A crashed standby | Gone: promises accumulate (S4) | `TestPromisesAccumulateBehindCrashedWaiters` |
| Over 16 standbys | Gone: acceptors keep 256 | `TestLastOfFortyStandbysWinsAfterOthersCrash` |
| The releaser wins again, also after its restart | Fixed | `TestReleaserDoesNotWinAgain` |
| A third candidate fails in mid-attempt | **Open** | `TestHandoverPassesCandidateThatCrashesWhileProposing` |
| A crashed holder's record on a needed member | **Open** | `TestHandoverPassesRecordOfCrashedHolderOnMinority` |

- **Cause of the fixed case:** Acceptors knew the releaser by its incarnation. Its next process, with the best rank, took the promises from a distant standby.
- **Fix:** A session with the releaser's name that begins after the release yields as the releaser does.
- **Cost:** Such a process waits for up to 900 ms if it has a rank above 0, or the standby is dead.

## Why two cases stay open

- A majority has accepted the third candidate, so no acceptor can tell it from a holder, and R1 keeps its record for the first grant. The handover takes
  1.045 s with 20 ms each way. To fit P5 at 50 ms, that grant would have to be below 650 ms, which makes [bug 59](bug-59-short-first-grant.md) worse.
- The crashed holder's last renewal reached one member, whose record outlasts the term by up to 3.7 s (R7). If another member fails in that time, the handover
  waits: 3 s in the test. That member could drop the record on proof of a later term, such as its release. R1 forbids that, and the safety
  argument and the model check would need the new rule. That was not attempted.
