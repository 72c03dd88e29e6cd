# Bug 138: watches learned of single handovers up to 3 s late

- **Found by:** an independent tester (a model).
- **How it showed:** At two handovers per second, a tenth were reported late. It was never released.
- **Cause:** One release nearly fills the window, and a node that yielded for a moment dropped its notifications.
- **Fix:** It postpones them, except in a drain.
- **Tests:** `TestSingleReleaseIsNotifiedAfterShortBacklog`.
- **Cost:** At most 8 terms per second are notified after a backlog.
