# Bug 255: an isolated holder's `Transfer` took 3 s to fail

- **Found by:** an independent tester (a model).
- **How it showed:** On a holder that reached no member of its cell, `Transfer` and `ConfirmStandby` returned `ErrNoStandby` after 3 s instead of 300 ms plus four round trips.
- **Cause:** The timeout began when the request left. An unresponsive member gets only small probes (N5), which pending releases filled, so the check waited for `MaxBacklogWait`.
- **Fix:** While no member is responsive, the timeout counts from the call. A request that waits for the window in a mass change still gets up to 3 s, which the API reference now states.
- **Test:** `TestStandbyCheckOfIsolatedHolderEndsAtStandbyTimeout`. On real processes with 57 pending releases, the call took 3.0 s before and 0.3 s after.
- **Cost** (by reasoning): A call just before or after the end of a partition can fail where it would have succeeded late. The lease stays held.
