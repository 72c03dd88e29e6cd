# Bug 254: under loss, `map apply` exceeds its documented duration

- **Found by:** an independent tester (a model).
- **How it shows:** Replacing one of 15 acceptors should take at most 23.2 s. It takes longer under loss. The command completes, and no lease is lost.
- **Cause:** Every control request opens a TCP connection, and each pass of the command waits for its slowest acceptor. A lost SYN costs the pass 1 s, and another lost segment at least 200 ms.
- **Attempt:** A further connection attempt every 200 ms removed about two thirds of the excess, but did not restore the bound. It was discarded, because it also multiplies the connections to
  every distant or overloaded acceptor.
- **Second attempt:** The command kept its connections open, which met the bound at 2% loss but not at 10%. It was not adopted: idle connections need a limit of their own,
  and a request that `net/http` repeats on a new connection has a used nonce, which the acceptor rejects like a wrong key. With such connections in every process, three of three new clusters
  did not become ready, which was not traced.
- **Test:** `TestRepeatedRequestsDoNotWaitForSYNRetransmissions`, marked as expected to fail.

| Real processes, loss each way | Duration in s | With the attempt | Runs of each |
| --- | --- | --- | --- |
| 2% | 32.4 to 36.1 | 26.5 to 27.2 | 4 |
| 10% | 37.3 to 46.9 (the tester's, before the probe version) | 30.6 to 31.7 | 4 and 2 |

Since the probe version of [bug 95](../fixed/bug-95-unusable-new-members.md), the bound is also missed without loss: 6 of 9 runs took 23.7 to 24.5 s, where the tester had measured at most 21.7 s.
Only the first change of each cluster was in time. That excess was not traced. It did not show in 9 later runs (20.8 to 21.7 s), but neither did it in 6 runs of `d0ca6e42`,
so their workload may lack its trigger.

| 2,000 leases, loss each way, 3 runs | Duration in s | With persistent connections |
| --- | --- | --- |
| None | 20.9 to 21.1 | 20.6 to 20.8 |
| 2% | 22.7 to 29.4 | 22.2 to 22.7 |
| 10% | 32.9 to 51.8 | 25.8 to 30.0 |
