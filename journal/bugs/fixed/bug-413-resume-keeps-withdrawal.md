# Bug 413: `drain --resume` does not undo a postponed withdrawal

- **Found by:** an independent tester (a model). For a standby with a new lease ID since its confirmation, it is a regression of the fix of [bug 395](bug-395-draining-standby-confirms.md).
- **How it shows:** A server is drained and resumed within 15 s of its standby's confirmation. The standby confirms nothing, so the holder's drain exits with 1 and keeps
  the lease. After those 15 s the standby ends with `REASON_DRAINING`.
- **Cause:** `endDrain` clears only `isDraining`. It leaves `hasPendingWithdrawal`, the timer of `CancelAfterHandover`, and `StopConfirming`, which has no inverse.
- **Tried:** Clearing `hasPendingWithdrawal` in `endDrain`, on real processes, in one run each. The holder's drain still exited with 1. A standby with its first lease ID
  still ended. One with a new ID remained, unable to confirm, and its server's `volease drain` did not return, which is worse.
- **Considered, but not tried:** A library method that restores confirmations and stops the timer. `Resume` must then also end the running drain's wait for `decided`,
  and clear `isWithdrawing` only if the cancellation has not started.

## The fix

Confirmations and withdrawals follow from the draining state, so `Resume` has no flag or timer of a standby to undo. See [the decision](../../decisions/drains-end-on-a-successor.md).
The tests are `TestResumeCancelsPendingWithdrawal` and, on real processes, `testResumedStandbyConfirms`.
