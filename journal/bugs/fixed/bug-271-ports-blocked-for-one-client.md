# Bug 271: a change completes although a client reaches only some ports of the new members

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **How it showed:** A firewall dropped one server's datagrams to the second and third UDP port of the joining members. `map apply` exited with 0, and lookups on that server then answered "unknown".
  It kept its lease, and one handover took 0.16 s instead of 0.13 s, because retransmissions alternate between the first two ports.
- **Cause:** The command probes all ports only from its own host, and a client confirms nothing about a cell in which it neither holds nor awaits a lease.
- **Fix:** For holders and standbys, that of [bug 282](bug-282-apply-ignores-blocked-port.md). None for clients that only look volumes up: the acceptors know no list of them to wait for, and they may not run during the change.
- **Test:** `test/operations`: `TestChangeKeepsLookupsOfLookupClientWithBlockedPorts`, which is expected to fail.

## Attempts for lookup clients

The command cannot wait for a client that does not run, so only the client could help, by using another port. Two versions were tried, with the third port blocked in the simulator:

- Every second repeat or probe of a lookup went to the renewal port. One lookup succeeded, but none of a batch of 100, and none with a
  read-only credential, which that port rejects. Two tests in `test/lookup` failed.
- The client also stayed on the port that had answered, and that port admitted readers. The marked test passed, and so did later batches, but
  a new client's first batch still found no holder. After 200 ms of loss, a reader sent its next 1,000 lookups to the renewal port.

Neither was kept. A client cannot distinguish a firewall from an overloaded lookup port. By reasoning, an overload would then move into the socket and queue of
renewals and releases, which the separate ports protect ([promise 58](../../promises.md)). No fallback helps if all three ports are blocked.

## Final fix

No check can cover a later failure or a client that is not running, so a change may still complete. Instead, every client keeps probing the members that it uses, and `status`, a metric and an alert
report it; see [the decision](../../decisions/path-reports.md). The marked test demanded the guarantee, and is replaced by `TestClientsThatCannotReachMemberAreReported`.
