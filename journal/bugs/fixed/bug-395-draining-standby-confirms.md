# Bug 395: a draining agent confirmed new handovers

- **Found by:** an independent tester (a model), as a regression of the fix of [bug 351](bug-351-drain-after-client-restart.md).
- **How it showed:** A server was drained within 15 s of a confirmation, and its client was killed. The holder's drain then released the volume to it, which left no primary.
- **Cause:** Only the withdrawal stopped a standby's confirmations, and the drain postponed that.
- **Fix:** A drain stops them at once with `LeaseSet.StopConfirming`, also for a standby that resumes later. It postpones only the cancellation.
- **Test:** `TestDrainStopsConfirmationsBeforePendingWithdrawal` and `TestRequestIsGrantedAfterStopConfirming`.
- **Cost:** One more exported method. By reasoning, one more task on the event loop per postponed withdrawal.
