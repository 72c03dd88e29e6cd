# Bug 728: one client past the connection limit cost another its lease

- **Found by:** an independent tester (a model).
- **How it showed:** One client sent waiting `KeepAlive` calls on 8,292 connections. `examples/c-daemon`, which opens a connection per request, got no answer and lost its lease.
- **Cause:** The accept loop waited while all connections were busy with leases.
- **Fix:** It never waits. At the limit it closes a connection without leases, or else one of the client that has the most. If that is the new connection's own client, and all its connections are busy with leases, it closes the new one. A client is a process, or a host on TCP.
- **What failed:** The first fix compared the clients before it closed a `Watch` connection. A second tester found that many watchers then cost a daemon with two connections its leases (`TestWatchConnectionsYieldToLargerClientWithLeases`).
- **Test:** `TestConnectionLimitCostsOnlyLargestClient`. `TestConnectionsAreEvictedByClassAndAge` now expects a refusal where it expected the wait.
- **Cost:** The largest client can lose a running `KeepAlive` to a smaller one. A refusal is a closed connection, because the protocol is not known yet.
- **Limit:** Before Linux 6.9, all processes outside the agent's PID namespace count as one client.
