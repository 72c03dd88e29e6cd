# Bug 367: `explain` blamed a valid server credential during an upgrade

- **Found by:** an independent tester (a model).
- **How it showed:** While most acceptors had wire format 1, `explain` with a server credential advised comparing keyrings.
- **Cause:** Those acceptors have no server credentials, and reject one with the same response as a wrong key. The diagnosis of bug 308 needs their status.
- **Fix:** The caller cannot distinguish the causes. With a server credential, the error of the survey names both, and the command that shows which applies.
- **Test:** `internal/frontend/cli`: `TestRejectedServerCredentialNamesWireFormat`. Also run with two acceptors of `27295ca`.
- **Cost:** None.
