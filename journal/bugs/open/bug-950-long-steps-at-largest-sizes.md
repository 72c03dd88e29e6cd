# Bug 950: a few steps still exceed 20 ms at the largest sizes

- **Found by:** the check of [bounded steps](../../decisions/bounded-steps.md), with more data than CI uses (a model).
- **How it showed:** With 500,000 watches of one holder, single calls took 50 to 54 ms in the watcher, 22 ms in the holder and 20 ms in an acceptor.
  A map with 118,332 cells took an acceptor 14 to 31 ms. No lease was lost.
- **Cause:** Read, not traced. Slices and the index of `slab.Keyed` double in one step, which also affects a client with millions of leases. A relay's
  heartbeat reads every watched term of a holder, and a page of invalidations every term of a subscription. A new map reads every cell, and
  restarts every pending lookup. A round reads the terms of each group that no majority has attached yet.
- **Test:** `test/steps`: `BenchmarkStepsAtWatchLimit`. It takes a minute, so CI does not run it.
- **Why it stays:** No fix has been tried. The tables could grow in chunks, and a heartbeat could read the deadlines of groups.
