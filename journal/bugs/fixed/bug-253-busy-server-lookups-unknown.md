# Bug 253: under loss, a busy server got "unknown" for healthy holders

- **Found by:** an independent tester (a model).
- **How it showed:** With 9% loss and a new delay of 5 to 15 ms, 4 to 13% of the lookups of two servers with steady lease traffic were "unknown". A reader on an equal link had none.
- **Cause:** Their lookup channels yielded much of the time, probably because of the small lease window of [bug 189](../open/bug-189-bulk-work-under-loss.md). A yielding channel repeated nothing, so two losses
  made a holder unresponsive. Probes then shared the one background datagram per 200 ms plus 20 round trips, and went last. In a trace, all 258 expired calls ended while the channel yielded, and 255 had an unresponsive candidate.
- **Fix:** Calls do not yield, and now neither do their repeats and probes. Both still need credit, and late answers still stop repeats. The lease channel is unchanged.
- **Tests:** `TestOnlyCallsAreRepeatedDuringLeaseBacklog` and `TestOnlyCallsProbeUnresponsivePeerDuringLeaseBacklog`.
- **Cost** (by reasoning): During a mass change, a server's calls send up to four repeats per datagram, and a probe per 400 ms to each dead holder, within the existing credit. The simulated acceptance scenarios lose no lease.

| Real processes, the two servers' lookups | Unknown | Answers |
| --- | --- | --- |
| Before | 39 | 649 |
| Repeats only | 0 | 645 |
| Probes only | 0 | 663 |
| Both | 0 | 661 |
