# Bug 50: two mistakes in a configuration gave no error

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** An agent that was bound to IPv4 in an IPv6 cluster logged nothing and was ready. A reader with an outdated key got plain "unknown".
- **Cause:** Both look like a silent cell: the datagrams cannot be sent, or are dropped without an answer.
- **Fix:** A `listen` address of the wrong IP version is an error at the start. A client whose cell is silent asks over TCP, and reports a rejected key from lookups, watches and `/readyz`.
- **Test:** `test/operations`: `TestAgentRefusesAddressOfAnotherFamily` and `TestRejectedKeyIsReportedUntilItIsReplaced`. `cmd/volease/testdata/script/lookup.txtar` covers `volease watch`.
- **Cost:** `volease lookup` exits with 1 instead of 3 for a rejected key.
