# Bug 1321: `key rotate --force` cuts off a listed node that it cannot identify

- **Found by:** the developer (a model) of [bug 1222](../fixed/bug-1222-forced-rotation-cuts-off-listed-server.md), as the cases that it left.
- **How it shows:** A listed server has the members' keyring, and does not read the edited file. The command exits with 0, and the server's leases expire.
  The manual says that a rotation costs no lease, and that `--force` cuts off the nodes that are not listed.
  By reading, the same holds for a server that does not answer the admin host on UDP, and for one of two processes with the same name. A lookup client loses its lookups.
- **Cause:** `--force` probes only the servers whose name is in a listed credential, and the members' keyring has no name. The second step sees the old key in use,
  but only with the sender's address, and must ignore that of the node to revoke.
- **Fix:** None was tried. The operator would have to name the nodes to revoke, or each host would have to report its running daemons.
- **Test:** `TestForcedKeyRotationFindsListedServerWithStaleMembersKeyring`, on real processes, which is expected to fail.
