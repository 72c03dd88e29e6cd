# Bug 750: "Lost majority" could not complete without a survivor

- **Found by:** an independent tester (a model).
- **How it showed:** All five acceptors were lost, and their replacements had new addresses. `cluster recover` timed out with "0 of the 1 votes that it
  needs", `map apply` failed too, and every volume stayed frozen.
- **Cause:** Only a listed acceptor could be enrolled, and listing one needed a commit.
- **Fix:** If every listed acceptor is lost, the recovery's version also declares `topology_file`, and all acceptors that this adds vote on it
  (`Controller.replaceAllAcceptors`). They first get the old map, so they can return a later one, and check that the lost acceptors do not answer them.
  Without a new acceptor in the topology, the command refuses at once.
- **Test:** `TestRecoveryWithoutSurvivorEnrolsTopology` in the root package.
- **Cost:** None in formats or protocol. No server knows the new addresses, so this recovery cannot hear of a server's newer map (bug 702). Such a
  server needs a restart afterwards. [Bug 972](bug-972-recovery-after-acceptor-restart.md) has made a server's report a condition.
