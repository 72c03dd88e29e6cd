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
| The same record ends a contested new term after 0.9 s (P7), if its renewals miss another member | **Open** | `TestContestedTakeoverOutlastsRecordOfCrashedHolder` |

- **Cause of the fixed case:** Acceptors knew the releaser by its incarnation. Its next process, with the best rank, took the promises from a distant standby.
- **Fix:** A session with the releaser's name that begins after the release yields as the releaser does.
- **Cost:** Such a process waits for up to 900 ms if it has a rank above 0, or the standby is dead.

## Why these cases stay open

- A majority has accepted the third candidate, so no acceptor can tell it from a holder, and R1 keeps its record for the first grant. The handover takes
  1.045 s with 20 ms each way. To fit P5 at 50 ms, that grant would have to be below 650 ms, which makes [bug 59](bug-59-short-first-grant.md) worse.
- The crashed holder's last renewal reached one member, whose record outlasts the term by up to 3.7 s (R7). If another member fails in that time, the handover
  waits: 3 s in the test. That member could drop the record on proof of a later term, such as its release. R1 forbids that, and the safety
  argument and the model check would need the new rule.

## A rejected rule for the second case

A design review (a model) built this rule. A request states that its term is valid at its stamp (R8). It replaces another owner's record that has a lower counter and was renewed
before that stamp, because that term must then have ended. The marked trace passed, and so did a contested takeover beside such a record, which otherwise loses the new term with 8 of 8 seeds
if one more member misses its renewals. Without the comparison of the stamp, a delayed renewal gave two primaries once tokens had fallen after a restart.

It was not adopted, for three reasons that come from reading it:

- A member cannot verify the statement. Any server credential could evict a live lease with a high counter, which R1 prevents today. Sparing records with more than 3.7 s left
  would still expose each new term and each late renewal.
- A renewal proves a grant only if its group has no undecided attempt. Servers of `d0ca6e42` renew such groups without saying so, and an attempt that is replaced can still win.
- The exhaustive model does not have the rule.

A safe version needs a proof of the later grant that a member can verify, such as the authenticated acceptances of a majority. That was not built.
