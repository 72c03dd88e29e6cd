# Bug 271: a change completes although a client reaches only some ports of the new members (open)

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **How it showed:** A firewall dropped one server's datagrams to the second and third UDP port of the joining members. `map apply` exited with 0, and lookups on that server then answered "unknown".
  It kept its lease, and one handover took 0.16 s instead of 0.13 s, because retransmissions alternate between the first two ports.
- **Cause:** The command probes all ports only from its own host. A server confirms a probe version after a reply from any port, and lookup clients confirm nothing.
- **Fix:** None. Servers would have to probe each port of each planned member, which was not tried. The acceptors know no list of lookup clients to wait for.
- **Test:** `test/operations`: `TestChangeKeepsLookupsOfServerWithBlockedPorts`, which is expected to fail.
