# Bug 368: a pod that is added again after a restore gives two holders

Open.

- **Found by:** a developer (a model), from a lead of an independent tester (a model).
- **How it showed:** Version 2 added the pod p1, and a firewall rejected its push to p0. `map apply` reported that it was unconfirmed. A server got that version
  through `map_file` and acquired 20 volumes of p1. The store was lost, and restored from p0 by the runbook while p1 was unreachable on TCP. `map apply` then added p1
  with other acceptors. 20 of 20 volumes had two holders in 2 of 2 runs on real processes, and `status` said `ok`. No command needed `--store-is-current` or `--off`.
- **Cause:** A version that only adds homes is published in one step, and the new cells vote before any earlier acceptor has stored it.
  The earlier acceptors then confirm the restored store, and the same home label gets a second member set.
- **What was tried:** No code change. One run each had a single holder: with the same acceptors for p1, and with the firewall removed 10 s before the restore.
  In a change that also moved cells, the command waited at `probe`, whose version lacks the home.
- **Possible fix:** Give such a version to new members only after a majority of the earlier cells' members has stored it. Every command that pushes must follow that rule.
- **Test:** `test/runbooks`: `TestHomeOfLostVersionGetsNoSecondMemberSet`, expected to fail. It shows the two maps, not the holders.
