# Bug 1000: a limited search for a map returned to the hung pod after one dead acceptor

- **Found by:** an independent tester (a model), as a case that the fix of [bug 989](bug-989-limited-search-ends-in-hung-pod.md) left.
- **How it showed:** Servers missed a move, their old pod hung, and a third pod was dead. The slowest grant took 16 and 41 s, against 5 s with `d0ca6e42`.
- **Cause:** Only one remote address went ahead of the server's own pod. If it refused the connection, the third connection went to a hung acceptor.
- **Fix:** The pods take turns throughout the search, so its three connections go to different pods if the sample has running acceptors in three.
- **Test:** `TestLimitedSearchAsksPodsInTurns` and `TestLimitedSearchBeginsWithOneAcceptorOfEachPod`.
- **Cost:** In an isolated pod, the second acceptor is asked 100 ms later for each other pod.
