# Bug 163: a server with a lost map version got votes under its reused number

- **Found by:** a developer (a model), who asked whether two maps of one version can meet in datagrams.
- **How it showed:** A server had a joint version 2. The store and the only acceptor that could have it were lost, and the store was restored by the
  runbook. The next change committed another version 2. The old members granted leases to that server, which never renewed with the new members:
  50 of 50 volumes had two holders for 8.4 s on real processes. The run gave the server its version through `map_file`, in place of a fetch.
- **Cause:** A request named its cell's configuration only by version. The barrier (C3) assumes that every lease of the joint version has a majority of the new set.
- **Fix:** Requests also carry a hash of both member sets, and an acceptor refuses another hash than its own. Equal sets in two chains are harmless: they have the same quorums.
- **Test:** `internal/membership/reconfig`: `TestLostVersionWithReusedNumberGetsNoVote`, and a mutant.
- **Cost:** By reasoning: one comparison per request, and up to 6 bytes per run of requests to a cell that has changed since version 1. Other datagrams are as before.
  A server with a lost version holds nothing in those cells until it restarts with the exported map. One pair of configurations in 2^32 has equal hashes.
