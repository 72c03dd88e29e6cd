# Bug 368: a pod that is added again after a restore gives two holders

- **Found by:** a developer (a model), from a lead of an independent tester (a model).
- **How it showed:** Version 2 added the pod p1, and a firewall rejected its push to p0. `map apply` reported that it was unconfirmed. A server got that version
  through `map_file` and acquired 20 volumes of p1. The store was lost, and restored from p0 by the runbook while p1 was unreachable on TCP. `map apply` then added p1
  with other acceptors. 20 of 20 volumes had two holders in 2 of 2 runs on real processes, and `status` said `ok`. No command needed `--store-is-current` or `--off`.
- **Cause:** A version that only adds homes is published in one step, and the new cells vote before any earlier acceptor has stored it.
  The earlier acceptors then confirm the restored store, and the same home label gets a second member set.
- **Fix:** `map apply` first commits a version that only lists the members of the new cells, and adds the homes after a majority of every cell has stored it (step `announce`).
  Any store that the earlier acceptors confirm then lists those members, so the restore and every command ask them. While one of a pod that the map has not
  added is silent, `map apply` starts no change unless it is declared off. The rule precedes the commit, so it holds for every push, export and copy of the store.
- **Rejected:** Withholding the version from the new members until the earlier cells have it. A map does not say whether a cell was added or moved, so a wiped pod
  could get no push while another is down. The new members would also fetch the version from the first earlier acceptor that has it.
- **Cost (reasoned):** One more version and pass when a pod is added, which now needs a majority of every cell. After an interruption at `announce`, the new acceptors
  stay listed until `map apply` runs with a topology, and removing one that is down needs `--off`.
- **Limit (reasoned):** If all acceptors of the new pod also join moving cells, `map abort` on the restored joint version removes them from the map. Only the runbook's
  requirement that every acceptor answers protects that case.
- **Test:** `internal/reconfig`: `TestHomeOfLostVersionBlocksSecondMemberSet` and `TestHomeIsAddedAfterEarlierCellsStoreItsMembers`. They replace a test in
  `test/runbooks` that wrote the one-step version into the store itself, which no command does any more.
