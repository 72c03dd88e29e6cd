# Bug 357: the signing key runbook failed on an admin host that was rebuilt without the key

- **Found by:** an independent tester (a model).
- **How it showed:** The block restarted every acceptor, and then stopped at `scp cluster/cluster.map`. No lease was lost.
- **Cause:** The documented backup has no `cluster.map`, and `map export` needs the lost key.
- **Fix:** The block needs no `cluster.map` before its own export. The page says how to continue after a failed command.
- **Test:** `TestReplaceLostSigningKeyOnRebuiltAdminHost`.
- **Cost:** None.
