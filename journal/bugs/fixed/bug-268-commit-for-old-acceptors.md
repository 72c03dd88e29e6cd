# Bug 268: a command committed a map that the running acceptors could not read

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **How it showed:** With acceptors of `27295ca`, the new `map apply` committed a probe version, which every acceptor refused. It timed out and advised another apply or an abort, whose versions they cannot read either.
- **Cause:** Every new version has map format 2 or 3, and no commit checked the builds of the acceptors.
- **Fix:** While the store has map format 1, every command refuses to commit a version that lists an acceptor whose last answer had wire format 1.
- **Test:** `test/runbooks`: `TestNoCommitWhileAcceptorsOfReleaseRun`.
- **Cost:** No further request. One such acceptor blocks the first commit, also that of `key deny`, until it is upgraded or stopped.
