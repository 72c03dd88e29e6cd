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
- **Two further cases:** An independent tester (a model) got two holders for 20 of 20 volumes on real processes after that fix. If the new pod consisted of relabelled
  acceptors, the restored map had them in their former pod. If they were also witnesses of moving cells, `map abort` on the restored joint version removed them.
- **Their fix:** `announce` also gives a listed member the location of its new pod. A version that aborts or finishes a change keeps each announced acceptor
  that is silent or in its restart wait (`commitMemberSets`). A rule for the abort alone failed: finishing the restored joint version removed the relabelled acceptors too.
- **Their cost (reasoned):** A relabelling takes one more version, whose locations stay after an interruption. An announced acceptor that is down at an abort or a resumed finish
  stays in the map and in `status`, and the next change needs its answer or `--off`.
- **Open:** A build without `announce` adds a home in one version. If the store loses that version, the current build adds the pod again: 20 of 20 volumes had two holders
  in 2 of 2 runs. No fix was tried, because neither the restored store nor a reachable acceptor has a record of the first members.
- **Test:** `internal/membership/reconfig`: `new_homes_test.go`, `restored_homes_test.go` and the mutants of `TestRemovingAnyRuleOfAnnouncementFailsATest`.
  `TestHomeOfLostVersionGetsNoSecondMemberSet` in `test/runbooks` shows the open part, and is marked as expected to fail.

## Final fix

A majority of all acceptors has accepted a version before it is signed, so the next commit finds it (M3). The migration needs every listed acceptor.
See [the decision](../../decisions/map-consensus.md), and `TestHomeOfUnpublishedVersionGetsNoSecondMemberSet` in `internal/membership/controller`.
