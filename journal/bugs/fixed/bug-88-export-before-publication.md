# Bug 88: an exported version that no acceptor had gave two holders

- **Found by:** an independent tester (a model).
- **How it showed:** `map apply` committed its last version and could not push it. A server started with the export. The store was then lost, rebuilt
  from an acceptor, and the change aborted. The server kept winning from the new members, and its rival from the old ones.
- **Cause:** `map export` read only the store, and acceptors voted in configurations later than their own.
- **Fix:** An export needs a majority of each last changed cell to have stored the version. An acceptor refuses an epoch that it does
  not know, so the token floor no longer has to rise on a mere announcement. Clients refuse a map that does not descend from theirs.
- **Test:** `internal/membership/reconfig`: `TestFinalVersionNeedsConfirmation`, `TestVersionThatOnlyAServerHasGetsNoVote`, and a mutant for each.
  Root package: `TestClientRefusesNewerMapOfAnotherChain`.
- **Cost:** By reasoning: a member that has missed a push does not vote until its fetch ends. An export needs running acceptors, except of version 1.

Hashes are compared wherever a map is adopted, between acceptors, and [in requests](bug-163-reused-version-number.md).
