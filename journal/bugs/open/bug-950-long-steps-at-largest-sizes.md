# Bug 950: a few steps still exceed 20 ms at the largest sizes

- **Found by:** the check of [bounded steps](../../decisions/bounded-steps.md), with more data than CI uses (a model).
- **How it showed:** With 500,000 watches of one holder, single calls took 50 to 54 ms in the watcher, 22 ms in the holder and 20 ms in an acceptor.
  A map with 118,332 cells took an acceptor 14 to 31 ms. No lease was lost.
- **Cause:** A profile of the long calls shows only `registry.completeHeartbeat` in the holder, and the growth of `subscription.terms` in the watcher. The rest was only read. Slices and the index of `slab.Keyed` double in one step, which also affects a client with millions of leases. A relay's
  heartbeat reads every watched term of a holder, and a page of invalidations every term of a subscription. A new map reads every cell, and
  restarts every pending lookup. A round reads the terms of each group that no majority has attached yet.
- **Test:** `test/steps`: `BenchmarkStepsAtWatchLimit`. It takes a minute, so CI does not run it.
- **Rejected prototype:** With the terms in chunks of 4,096, the watcher's longest call fell from 25-31 ms to 7 ms. Prefetching the deadlines left the holder's at 32-39 ms, against 31-42 ms,
  so the marked test still failed (two runs before, one after). The chunks alone were not kept: they add a container, and a node may pause for 300 ms.
- **Not tried:** A heartbeat could read the deadlines of groups. It must still see each term that another goroutine has invalidated, or a watch would be stale.
