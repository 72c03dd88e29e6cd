# Bug 254: under loss, `map apply` exceeds its documented duration

- **Found by:** an independent tester (a model).
- **How it shows:** Replacing one of 15 acceptors should take at most 23.2 s. It takes longer under loss. The command completes, and no lease is lost.
- **Cause:** Every control request opens a TCP connection, and each pass of the command waits for its slowest acceptor. A lost SYN costs the pass 1 s, and another lost segment at least 200 ms.
- **Attempt:** A further connection attempt every 200 ms removed about two thirds of the excess, but did not restore the bound. It was discarded, because it also multiplies the connections to
  every distant or overloaded acceptor. Persistent connections were not tried: they need new connection limits, and the other retransmissions would remain.
- **Test:** `TestRepeatedRequestsDoNotWaitForSYNRetransmissions`, marked as expected to fail.

| Real processes, loss each way | Duration in s | With the attempt | Runs of each |
| --- | --- | --- | --- |
| 2% | 32.4 to 36.1 | 26.5 to 27.2 | 4 |
| 10% | 37.3 to 46.9 (the tester's, before the probe version) | 30.6 to 31.7 | 4 and 2 |

Since the probe version of [bug 95](../fixed/bug-95-unusable-new-members.md), the bound is also missed without loss: 6 of 9 runs took 23.7 to 24.5 s, where the tester had measured at most 21.7 s.
Only the first change of each cluster was in time. That excess was not traced.
