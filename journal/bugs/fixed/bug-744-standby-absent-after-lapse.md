# Bug 744: a standby counted as absent for up to 3 s after its lapse

- **Found by:** an independent tester (a model).
- **How it showed:** `Transfer` returned `ErrNoStandby` in 6 of 12 calls, half a second after the standby had paused for 600 ms.
- **Cause:** A report marks an owner's waiters as failed until its next request, and a server without terms sent none before its tick.
- **Fix:** An owner sends its heartbeats when a beacon's reply shows a new report. A lapse without a report adds no traffic.
- **Test:** `TestStandbyConfirmsRightAfterItsReportedLapse`.
