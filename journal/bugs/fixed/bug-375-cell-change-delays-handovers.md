# Bug 375: a change of a cell delays handovers on an unmeasured long path (open)

- **Found by:** an independent tester (a model).
- **How it showed:** Four servers each held 600 volumes, waited for 600 and released 55 a second. All acceptors but one had 30 ms of delay each way.
  In four replacements of one member, 234 of 14,605 handovers took over 1 s, and 13 releasers won again. Safety held.
- **Cause:** A trace of the real servers showed a base round trip below 1 ms for members whose round trip was 61 ms. The window (N4) thus had 6 datagrams instead of 42.
  - The delay began after the servers had started, and only heartbeats of an idle server raise the base (bug 189).
  - A busy server gives a new member the shortest base of any peer (bug 128), here that of the near acceptor. This needs no rise in delay.

  `Proposer.SetMap` discards all promises and queues each prepare for each member. Releases and proposes go first, so that queue lasts about 1 s.
- **Fix:** None. One rule was tried: `SetMap` keeps the answers and promises of waiters at the remaining members whose active or reserve role is unchanged.
  It removed a third of the violations in one run, and was discarded. Raising the base of a busy server was not tried: it needs a way to tell
  the path from the server's own queue, or a larger window would delay renewals on narrow links.
- **Tests:** `test/protocol`: `TestHandoversDuringChangeAfterDelayIncreaseAreTimely`, marked as expected to fail, and its control
  `TestHandoversDuringChangeOnMeasuredPathAreTimely`. They shrink a cell from five members to three, with 1,800 standbys per server.
- **Cost:** None.

| Real processes, one run each | Handovers | Violations of P5 | Longest |
| --- | --- | --- | --- |
| The delay begins under load | 17,171 | 267 | 2.9 s |
| The same, with the discarded rule | 16,135 | 182 | 2.0 s |
| The delay exists from the start | 17,222 | 10 | 1.7 s |

The second run shared its CPUs with another, and they were saturated for 2.5 s. The others had no saturation. A further run of the last row
also had 10 violations. Those were not traced. The base of the new members is their likely cause.
