# Bug 275: `status` said "ok" after a truncated copy had won and exited

- **Found by:** an independent tester (a model).
- **How it showed:** The secondary was truncated and the primary killed. With both processes gone, `status` counted no volume without a primary.
- **Cause:** `Copy.Run` released the lease as if deliberately after an error of `serve`, which ended the vacancy.
- **Fix:** It marks the lease as failed first, for every user of package `replica`.
- **Test:** `TestFailedServeLeavesVolumeReportedAsVacant`.
- **Cost:** None (reasoned).
