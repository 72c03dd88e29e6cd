# Bug 242: the signing key could not be replaced on a restored admin host

- **Found by:** an independent tester (a model).
- **How it showed:** The runbook failed at its first `sed`.
- **Cause:** It named `server.yaml`, `lookup.yaml` and the acceptors' files, which the documented backup does not have.
- **Fix:** It edits the files that have `cluster_public_key`.
- **Test:** The runbook's test in `test/runbooks/keys_test.go` removes `lookup.yaml` first.
- **Cost:** None.
