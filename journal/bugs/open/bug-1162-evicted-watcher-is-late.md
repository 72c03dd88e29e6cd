# Bug 1162: an evicted watcher is late for 3 s after its return

- **Found by:** an independent tester (a model), as a regression of the fix of [bug 1160](../fixed/bug-1160-exited-watchers-displace-live-watch.md).
- **How it shows:** One of a watcher's volumes has over 512 waits, and gets new ones while the watcher is paused or cut off for 7 s or more. For about 3 s after its return,
  it reports new holders of all its volumes up to 2.7 s late (5 of 5 runs).
- **Cause:** A member evicts a silent client with all its waits. The client registers a renewal interval after its confirmations, because it assumes that its earlier waits exist.
- **Why it stays:** Without the eviction, a running watcher was late for up to 10 minutes. An earlier registration adds load just after a missed report, which was
  [bug 1062](../fixed/bug-1062-registrations-starve-acceptors.md). An eviction from the crowded volumes alone has not been tried.
- **Test:** `TestEvictedWatcherIsPromptAfterItsReturn`, which is expected to fail.
