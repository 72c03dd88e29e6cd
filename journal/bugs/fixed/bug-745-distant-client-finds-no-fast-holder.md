# Bug 745: distant clients never found a holder that has a failover timeout

- **Found by:** an independent tester (a model).
- **How it showed:** At a round trip of 460 ms, all 1,895 lookups were unknown.
- **Cause:** A confirmation was discarded if it arrived after the holder's deadline, which is at most 441 ms away.
- **Fix:** The round trip to the volume's cell does not count against that deadline. Dropping the check would also satisfy P6, but a delayed answer could then name a holder that was replaced seconds ago.
- **Test:** `TestDistantClientFindsHolderWithFailoverTimeout`.
