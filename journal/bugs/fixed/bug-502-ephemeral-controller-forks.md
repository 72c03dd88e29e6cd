# Bug 502: a controller with `ephemeral_state` could start a second chain

- **Found by:** a review of the map consensus (a model).
- **How it showed:** With an outdated `map_file`, or beside another controller, it enrolled restarted acceptors under a version that had a successor already.
- **Cause:** Such acceptors drew a new ID at each start, so their controller made the statements of `cluster recover` by itself.
- **Fix:** The setting only permits the file system. An acceptor keeps its ID and its votes while the state file's identity matches, and no controller recovers a majority. Benchmarks, which have no operator, still do.
- **Test:** `TestEphemeralControllerDoesNotEnrolWipedMajority` and `TestEphemeralNodesKeepTheirVotesOverRestart` in `internal/node/acceptornode`.
