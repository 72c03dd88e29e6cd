# Bug 821: rolled-back acceptors that reach no later map give two primaries (open)

**Found by** reviews (models), as the cases that [bug 65](../fixed/bug-65-restored-state-and-false-off.md) and
[bug 501](../fixed/bug-501-backup-from-before-migration-votes.md) left. An independent tester (a model) showed the first on real processes.

**Symptom.** A majority of a cell's former members returns to an earlier state, and grants a volume that has other members by now. That state is a block,
btrfs or VM snapshot, a directory that was renamed away and back, or, on a majority of all acceptors, a backup from before the migration. A rollback
during a commit can also lose a vote on the map.

**What is fixed.** An acceptor that reaches a peer with a later map during its restart wait does not vote in a cell that has changed since, provided that they still
share a key or the acceptor trusts that map's signer ([bug 703](../fixed/bug-703-rollback-before-key-rotation.md)). Without a shared key, the download
must also end within that wait. It calls a silent peer ten times per wait, so one that appears in the last tenth can be missed.

**Why no fix exists for the rest.** Let the acceptors R have the disks D at time t. In run A they lose power at t, and start again cut off from all
other acceptors, with one server whose map is that of D. P4 demands a grant. In run B the cluster continues after t and moves the volume, and then R
and that server start from D behind the same partition. P1 forbids a grant. R reads the same disks and receives the same messages in both runs, and its
monotonic clocks restart. So any rule acts alike in both, and breaks P1 or P4.

- **Both keys replaced.** R cannot verify any message of the current cluster, so a stranger could send them in run A. Heeding them would let that
  stranger freeze a pod.
- **A vote on the map.** Run A: an acceptor restarts before an accept request arrives. Run B: it accepts, and is rolled back. With the other voters of that
  request unreachable, it completes the same majority in both runs.
- **Backups from before the migration.** Run A is the upgrade itself, with a minority down. The earlier release wrote no identity.

The argument assumes that disks and messages are the only inputs. These ways around it were examined, and none was built:

| Option | Why not |
| --- | --- |
| Vote only after a majority of all acceptors has answered | Breaks P4: an isolated pod freezes after a power loss. |
| Maps that expire by the wall clock | Breaks P8, freezes a long-isolated pod, and a rollback within the lifetime still passes. |
| A TPM counter or a VM generation ID | Many hosts have neither, and a generation ID misses a snapshot of the disk alone. |
| The directory's change time, against a rename | `chown`, `chmod` and each write change it, and a renamed parent or a disk that is mounted again does not. |

**Tests.** `TestIsolatedRolledBackAcceptorsGrantNothing` in the root package, and `TestIsolatedMajorityFromBeforeMigrationDoesNotVote` in
`internal/node/acceptornode`, marked as expected to fail.
