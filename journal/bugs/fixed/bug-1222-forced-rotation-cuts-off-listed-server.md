# Bug 1222: `key rotate --force` cut off a listed server that had not read the key

- **Found by:** an independent tester (a model).
- **How it showed:** A listed server read a bind mount of its credential while another was revoked. The command exited with 0, and all 30 leases expired.
- **Cause:** `--force` disabled the probe of [bug 1130](bug-1130-rotation-trusts-edited-file.md) for all servers.
- **Fix:** It skips only the servers whose credential no listed host has. The same run now names the server in the first step, and loses no lease.
- **Test:** `TestKeyRotationFindsListedServerWithStaleKeyFile`.
- **Cost:** It caused [bug 1350](bug-1350-forced-rotation-keeps-copied-credential.md).
  `--force` still cuts off a listed node without the key that the probe cannot identify: a lookup client, a server with the members' keyring, or one that does not
  answer the admin host on UDP ([bug 1321](../open/bug-1321-forced-rotation-cuts-off-listed-node.md)).
