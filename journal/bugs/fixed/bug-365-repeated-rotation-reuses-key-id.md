# Bug 365: the `key` commands reused a key ID that the acceptors had

- **Found by:** an independent tester (a model).
- **How it showed:** The admin host was lost during a rotation, and the runbook ran again with the keyring from before it. 100 of 100 leases expired, and no server won again.
- **Cause:** The `key` commands read only the local file, so ID 2 got a second secret, which acceptors refused and servers accepted.
  The runbook also distributed credentials of the outdated keyring before `key add`.
- **Fix:** Each edit authenticates with the new and the primary key to every acceptor that lists their IDs, and changes nothing if one rejects them,
  or, since bug 407, the whole keyring. [Bug 359](bug-359-repeated-rotation-reuses-key-id.md) has the runbook's comparison.
  Random IDs would need no acceptor, but would break the documented `key use 2`.
- **Test:** `test/runbooks`: `TestOutdatedKeyringReusesNoKeyID`. It uses real processes.
- **Cost:** By reasoning: a map fetch and about two requests per acceptor for each edit, and their timeouts if an acceptor is silent.
  The commands cannot check an acceptor that is down or has not reloaded its file, or any without `cluster_public_key`. The runbook's comparison covers those.
