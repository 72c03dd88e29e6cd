# Bug 1224: a server stayed on an abandoned map whose acceptors were all lost

- **Found by:** an independent tester (a model).
- **How it showed:** A recovery from a backup moved to new addresses and ended at version 6. A server that returned with version 10 got 0 of 10 leases, also after a restart,
  and `status` did not name it.
- **Cause:** A client found a fork only in a datagram from an acceptor of its own map, or in a map with a higher version. `status` named only servers that sent datagrams.
- **Fix:** After a search without a newer map, a client asks the seeds that its map lacks for their status. The conditions for replacing `map_file` are unchanged.
  An enrolled acceptor lists the hosts whose authenticated version reports name an unknown map.
- **Test:** `TestServerOfAnotherChainFindsAcceptorsAtNewAddresses` and `TestReportedMapPersistsUntilItIsExplainedOrExpires`.
- **Cost:** One status request to each such seed per search, at most every 5 s. `status` has the server's IP address, because a report has no name. No format changed.
