# Bug 989: every limited search for a map ended in the same hung pod

- **Found by:** an independent tester (a model), as a regression of the fix of [bug 930](bug-930-map-searches-starve-acceptors.md).
- **How it showed:** Servers were cut off while their volumes moved to another pod. Their own pod's acceptors then hung, and the servers waited for tens of seconds.
- **Cause:** The kernel accepts connections for a hung acceptor, and the search began with four acceptors of the server's pod.
- **Fix:** The third address of a limited search is a random acceptor of another pod. The search still ends after three connections.
- **Test:** `TestLimitedSearchAsksPodsInTurns`. [Bug 1000](bug-1000-limited-search-ends-at-dead-pod.md) has replaced this order.
- **Cost:** Such a search reaches one early seed instead of two, and a third of its connections go to other pods.
