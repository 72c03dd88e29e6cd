# Bug 250: an interrupted `map apply` refused its own topology

- **Found by:** an independent tester (a model).
- **How it showed:** A change left two listed acceptors in no cell, and was interrupted. The same command then exited with 2: "the topology would revert the unfinished change".
- **Cause:** The check counted every listed acceptor that leaves its last cell as a reversal.
- **Fix:** It counts only those to which the topology would give a cell again. The command finishes the change, and lists the others again in one more version.
- **Test:** `TestChangeIsResumedWithTopologyThatLeavesAcceptorsInNoCell`.
- **Cost:** An older topology is accepted if it only adds a retired acceptor back without a cell. `--resume` reads no topology, and still retires acceptors that are left in no cell.
