# Bug 1160: the waits of exited watchers displaced a running watch

- **Found by:** an independent tester (a model).
- **How it showed:** 1,900 processes watched 20 volumes for 4 s each, and were killed. A watcher that ran throughout then reported 14 to 15 of 20
  handovers later than 1 s, and up to 3.07 s. `d0ca6e42` does the same.
- **Cause:** At 1,024 waits, a volume dropped the one that expired first. That is the oldest, and nothing removed the wait of a dead client for 21 minutes.
- **Fix:** From 512 waits on, each new wait probes the volume's clients that have been silent for 4.1 s. The probe is a `KindEnded` that names no term, which
  clients of `d0ca6e42` acknowledge too. A client that does not answer for another 4.1 s is evicted with all its waits. A full volume drops the wait of
  the client that has been silent longest. An evicted client that returns gets another incarnation in answer to its next registration, and so registers all its waits again.
  Since [bug 1162](../open/bug-1162-evicted-watcher-is-late.md), a crowded volume alone evicts no client.
- **Rejected:** A withdrawal in `Close` does not cover a crash. A refusal at 1,024 would lock a restarted fleet out until its renewal after 10 minutes.
  Probes below half of the limit would add traffic to every idle cluster.
- **Test:** `TestStoppedWatchersDisplaceNoWait`, `TestEvictedWatcherRegistersAllWaitsAgain` and `TestFullVolumeReplacesWaitOfLongestSilentClient`. The last
  replaces the test of the old order. On real processes, 0 of 19 reports were late (at most 0.06 s), and 0 of 19 with clients of `d0ca6e42` (0.15 s).
- **Cost:** None below 512 waits per volume. Above, at most one exchange per client and 4.1 s while new waits arrive.
- **Limits:** A running watch still loses its wait if 1,024 other clients of the volume are heard within 4.1 s. A client that is cut off from only one
  member is evicted there, and returns at its next registration, which can take 10 minutes. Its other members still push.
