# Bug 460: the end of a large owner stalled its acceptors

- **Found by:** an independent tester (a model).
- **How it showed:** The exit report of a server with 500,000 leases of 1 s cost another server its leases.
- **Cause:** An acceptor released or expired all records of an owner in one step. Releases of groups, the sweeper's steps and the standby reports of one heartbeat had no small bound either.
- **Fix:** Released groups join the queue of the expired ones, from which each iteration takes about 4,096 records. Standby reports have the same bound, and the sweeper yields after each large shard.
  In the same run the other server lost none of its 500 leases, and its slowest acquisition took 215 ms.
- **Test:** `test/protocol`: `TestAcceptorEndsLargeOwnerInBoundedIterations`.
- **Not bounded:** The sweep of one shard takes a 32nd of the records. A server still reads all its own volumes in one step when a cell, a session or its own keep-alive changes, or when they expire together.
  That delays no other server.
