# Bug 271: a change completes although a client reaches only some ports of the new members (open)

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **How it showed:** A firewall dropped one server's datagrams to the second and third UDP port of the joining members. `map apply` exited with 0, and lookups on that server then answered "unknown".
  It kept its lease, and one handover took 0.16 s instead of 0.13 s, because retransmissions alternate between the first two ports.
- **Cause:** The command probes all ports only from its own host, and a client confirms nothing about a cell in which it neither holds nor awaits a lease.
- **Fix:** For holders and standbys, that of [bug 282](bug-282-apply-ignores-blocked-port.md). None for clients that only look volumes up: the acceptors know no list of them to wait for, and they may not run during the change.
- **Test:** `test/operations`: `TestChangeKeepsLookupsOfLookupClientWithBlockedPorts`, which is expected to fail.
