# Bug 269: `map apply` ignored failed UDP probes if no acceptor passed one

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **How it showed:** The joining members had only the first of their three UDP ports open, and the old members were off. `map apply --off --force` exited with 0, and a standby got no lease in 7 s.
  A change also completed if the old members ran, but the admin host had no UDP path to them.
- **Cause:** Until one acceptor had answered on all ports, the command attributed failed probes to its own host's firewall.
- **Fix:** A failed probe always counts. [Bug 271](bug-271-ports-blocked-for-one-client.md) has the case that remains.
- **Test:** `test/operations`: `TestChangeWaitsForUDPPortsWithoutReachableOldMember`.
- **Cost:** `map apply` no longer finishes on an admin host that lacks the documented UDP path to the acceptors.
