# Bug 203: a lookup named a lease that the agent had reported as ended

- **Found by:** an independent tester (a model).
- **How it showed:** Under 5% loss, a lookup that began after `STATE_ENDED` named the lease. It also shows if the successor is paused between a `Transfer` that answers `STATE_STOPPING` and the `Release`.
- **Cause:** The agent ended the claim when its handover began, but the lease stays valid while the successor is asked.
- **Fix:** The claim stays in `STATE_STOPPING` until the lease has ended.
- **Test:** `internal/frontend/agent`: `TestClaimDoesNotEndBeforeItsHandover`.
- **Cost:** `KeepAlive` reports the end later by the duration of the standby check. `Release` already waited for it.
- **Today:** The agent has no deferred handover any more, and reports `STATE_ENDED` only after it has begun the release. The test left with that code, and was restored for the present one. No other test of the package failed for a `Release` that ends the claim without releasing during a `Transfer`.
