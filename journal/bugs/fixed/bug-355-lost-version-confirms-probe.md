# Bug 355: a server with a lost map version confirmed a probe by its number

- **Found by:** an independent tester (a model).
- **How it showed:** Servers had a version 2 that a restore of the store had lost. The next `map apply` did not wait at `probe` and exited with 0.
  All 100 leases expired, and no volume had a primary until the agents restarted.
- **Cause:** A confirmation was only a version number. The lost version has no planned members, so the servers never reported that they lack their majority.
- **Fix:** A server's requests carry 4 bytes of its map's hash, and the census reports them. The command counts a confirmation only for a version and hash
  of its own chain, so it aborts and names the servers and the remedy. The restore runbook restarts the clients. That restart is the only remedy
  if no old member is left to report the servers, and for clients that only look up.
- **Test:** `TestLostVersionDoesNotConfirmProbe`, and `TestChangeIsAbortedUntilServersWithLostVersionRestart` on real processes.
- **Cost:** By reasoning: up to 6 bytes per datagram from a server after version 1, with the same room for entries, and one hash of the map per adopted version and per survey.
  Earlier builds of wire format 2 cannot read those datagrams. One pair of maps in 2^32 has equal hashes.
- **Limit:** If all acceptors are lost too, `map apply --off --force` succeeds, and such servers get no lease until the runbook's restart. That case needs a
  `--store-is-current` that is false, which the guarantees exclude, although the backup can equal every server's `cluster.map`.
