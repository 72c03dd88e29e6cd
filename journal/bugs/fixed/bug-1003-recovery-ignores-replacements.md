# Bug 1003: one reimaged acceptor made a recovery ignore the servers' reports

- **Found by:** an independent tester (a model). `d0ca6e42` has it too.
- **How it showed:** The backup predated a running pod, and one of ten old acceptors was reimaged. The server reported its later map to the nine replacements, and its volumes still got two primaries.
- **Cause:** Any listed address counted as a confirmation, and the recovery then listened only there. The later pod calls only the acceptors that share a cell with it.
- **Fix** ([decision](../../decisions/confirmed-recovery.md)): The recovery also listens at the acceptors of the topology that answer. An empty acceptor confirms nothing, but a server's session at it does.
- **Test:** `TestRecoveryNeedsConfirmationAndNoLaterVersion`.
- **Cost:** If all running acceptors are empty, a storage daemon must run. A replacement that drops packets delays the recovery by one timeout.
