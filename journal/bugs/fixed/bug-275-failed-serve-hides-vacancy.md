# Bug 275: `status` said "ok" after a truncated copy had won and exited

- **Found by:** an independent tester (a model).
- **How it showed:** The secondary was truncated and the primary killed. With both processes gone, `status` counted no volume without a primary.
- **Cause:** `Copy.Run` released the lease as if deliberately after an error of `serve`, which ended the vacancy.
- **Fix:** It marks the lease as failed first, for every user of package `replica`. That missed a failure that a request detected between the grant and the call of `serve`: under reads, a second tester counted 4 of 10 vacancies. Such a failure cancels the context with itself as the cause, so every release that follows a cancellation with a cause is now marked: in `Client.Acquire`, before the term, and at its end. The example cancels before it releases, so it cannot win again, and its check at the start of a term is deleted as redundant.
- **Test:** `TestFailedServeLeavesVolumeReportedAsVacant`, `TestFailedIntegrityCheckLeavesVolumeReportedAsVacant`, and the three tests `TestFailureCause...` of package `replica`.
- **Cost:** A store that stops deliberately by a cancellation with its own cause must wrap `context.Canceled` in it, or the volume counts as vacant (reasoned).
