# Bug 186: `TryAcquire` gave `ErrUnavailable` although a majority answered

- **Found by:** an independent tester (a model).
- **How it showed:** Holder and caller were cut off from different minorities. 12 tries in two runs got `ErrUnavailable` instead of `ErrHeld`.
- **Cause:** Repeating a prepare forgot which members had reported a holder, so a timeout within a round trip of that had no evidence. An attempt that was outbid at the timeout ignored it too.
- **Fix:** A claim keeps each member's last answer, and both timeouts use it.
- **Test:** `TestTryBesideOtherPartitionReportsHolder`.
- **Cost:** None.
