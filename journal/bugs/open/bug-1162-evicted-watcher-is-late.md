# Bug 1162: an evicted watcher is late for 3 s after its return (partly open)

- **Found by:** an independent tester (a model), as a regression of the fix of [bug 1160](../fixed/bug-1160-exited-watchers-displace-live-watch.md).
- **How it showed:** One of a watcher's volumes had over 512 waits, and got new ones while the watcher was paused or cut off for 7 s or more. For about 3 s after its return,
  it reported new holders of all its volumes up to 2.7 s late (5 of 5 runs).
- **Cause:** A member evicted a silent client with all its waits. The client registers a renewal interval after its confirmations, because it assumes that its earlier waits exist.
- **Fix:** Only a half-full table evicts a client. A volume only probes, and at 1,024 waits drops that of the longest silent client. If that client has an unanswered probe,
  it gets another incarnation, and so registers again.
- **Tests:** `TestFullVolumeCostsPausedWatcherNoOtherWait` and `TestClientWithTimedOutProbeIsEvictedOnceTableIsCrowded`. `TestEvictedWatcherRegistersAllWaitsAgain` now needs
  1,500 other watchers instead of 900. In the tester's script with 850 others, no report of 13 watchers was late (at most 0.08 s).
- **Cost:** A volume keeps up to 1,024 waits of exited watchers instead of about 512, and pushes its changes to them.
- **Still open:** The watch of the full volume itself is late by up to 2.6 s, and so are all watches after an eviction from a half-full table. An earlier registration adds
  load just after a missed report, which was [bug 1062](../fixed/bug-1062-registrations-starve-acceptors.md).
- **Marked test:** `TestEvictedWatcherIsPromptAfterItsReturn`.
