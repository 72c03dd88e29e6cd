# Bug 139: a client beside an acceptor found distant holders "unknown"

- **Found by:** an independent tester (a model).
- **How it showed:** A third of the lookups failed with holders at 50 ms each way. It was never released.
- **Cause:** An answer was late 100 ms beyond the shortest round trip to any peer, so each of theirs withheld credit.
- **Fix:** The base counts as at least 20 ms, which moves the limit to 130 ms. A base per peer would not follow a path that grows, and most peers have no sample.
- **Tests:** `TestClientBesideAcceptorsFindsDistantHolder`.
- **Cost:** Lookups on a local network back off at 130 ms of queue instead of 100 ms.
