# Bug 375: a change of a cell delays handovers on an unmeasured long path

- **Found by:** an independent tester (a model).
- **How it showed:** Four servers each held 600 volumes, waited for 600 and released 55 a second. All acceptors but one had 30 ms of delay each way.
  In four replacements of one member, 234 of 14,605 handovers took over 1 s, and 13 releasers won again. Safety held.
- **Cause:** A trace of the real servers showed a base round trip below 1 ms for members whose round trip was 61 ms. The window (N4) thus had 6 datagrams instead of 42.
  - The delay began after the servers had started, and only heartbeats of an idle server raised the base.
  - A busy server gave a new member the shortest base of any peer (bug 128), here that of the near acceptor. This needs no rise in delay.

  `Proposer.SetMap` discards all promises and queues each prepare for each member. Releases and proposes go first, so that queue lasts about 1 s.
- **Fix:** A heartbeat also measures the base if the window has its full size, and all requests of the last second have fitted their datagrams. A larger window
  would then carry no more bytes. Bulk work still cannot raise the base ([bug 189](../open/bug-189-bulk-work-under-loss.md)).
- **Tried:** `SetMap` keeping the promises of unchanged members removed only a third of the violations. Requiring datagrams of fewer than 16 entries passed the trace,
  but not 110 handovers a second per server.
- **Tests:** `TestHandoversDuringChangeAfterDelayIncreaseAreTimely` and `TestBusyServersHandOverInTimeDuringChangeOnLongerPath`.
  On real processes, the second one's scenario had 11, 2 and 7 late handovers before, and none after with the same seeds. The tester's own setup was not run again.
- **Cost:** A larger window sends more and smaller datagrams: a quarter more bytes in that scenario.
