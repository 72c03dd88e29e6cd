# Bug 351: a drain withdrew a restarted standby during a handover

- **Found by:** an independent tester (a model).
- **How it showed:** The standby's client restarted between the drains of both servers, and the volume ended on neither.
- **Cause:** The agent stored the time of a confirmation by lease ID, which a restart changes.
- **Fix:** The agent stores it by volume, until it expires or a reported term ends.
- **Test:** `TestDrainWaitsForHandoverConfirmedUnderAnotherLeaseID`.
- **Cost:** By reasoning, such a drain waits up to 15 s.
- **Limit:** A client that restarts after the second drain has begun is refused like any new `Acquire` ([bug 398](../fixed/bug-398-client-restart-during-drain.md)).
