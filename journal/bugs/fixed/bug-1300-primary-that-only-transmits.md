# Bug 1300: a primary that stopped receiving made its healthy secondary stale

- **Found by:** an independent tester (a model), on real processes. `d0ca6e42` has it too.
- **How it showed:** The primary's server lost all incoming packets during a write. The volume stayed frozen until that server recovered, although the secondary had every acknowledged write.
- **Cause:** After `PeerTimeout` the lease was still valid, so the primary published a generation without the secondary. The acceptors learned it, and their replies were lost.
- **Fix:** `Term.publishSet` calls the new `Lease.RepublishGeneration` first, unless all members have stored the new generation. A primary that receives nothing waits there until its lease ends, and publishes nothing.
  The stored state is then that of a crash between steps 2 and 3 of an advance. The check follows the update of the members, so it also covers an advance that meant to keep the secondary.
- **On real processes:** Frozen volumes of 4 under write load, before and after, in three alternating runs: 4, 1 and 3 against 0 with a failover timeout of 1 s, and 3, 2 and 2 against 0 without fast failover.
- **Cost:** One round trip to the cell in each advance that adds or removes a copy. On loopback, the write after the kill of a secondary took 11.2, 14.4 and 13.2 ms, against 11.0, 14.6 and 14.0 ms. No format or message has changed.
- **Limit:** A store that calls `PublishGeneration` itself must make that call too, and the agent has no such call ([bug 1320](../open/bug-1320-agent-that-only-transmits.md)).
- **Test:** `TestPrimaryThatOnlyTransmitsLeavesSecondaryCurrent`.
