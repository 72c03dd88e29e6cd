# Check of `cluster recover` and the migration

A reviewer (a model) who had not written the map consensus read it, and tried to get two holders on real processes. The review found
[bugs 500 to 505](../bugs/fixed/bug-500-outdated-topology-reverts-change.md). The random schedules below ran after their fixes.

## Method

Nine acceptors, three agents and two admin hosts run in two network namespaces with one link, on the fixtures of `test/runbooks`. Two to five acceptors, a server and an admin host
are behind the link. The servers compete for 300 volumes with 2 s leases, in cells of three or five. Half of the schedules deploy `4ef5e91` and upgrade its acceptors, and leave the migration to the schedule.
For two minutes, a schedule draws one of these actions about every 0.7 s:

- Cut or restore the link. Stop, restart or wipe an acceptor, or restore it from a copy. A minority may also return from backups of `4ef5e91`.
- Start a controller with `--replace-after 2s`, or start one and pause it for up to 8 s. The oldest of more than five processes is killed.
- Run `map apply` with a random topology, on either host. Run `cluster start`, `key deny` or `signing-key use`, and kill half of them within 150 ms.
- Recover truthfully: kill all controllers, destroy the stopped acceptors or also the whole other side, and run `cluster recover` on the host with the newest map. Its first three runs are killed within 150 ms.

A schedule fails if terms overlap, a token falls, or any two maps on the acceptors and admin hosts contradict each other. At its end, one recovery and one `map apply` must give every volume a holder.
The schedules were not kept as a test, because each takes 140 s.

## Results

All 16 schedules passed. Together they had 759 map versions and 141 completed recoveries.

A build without the drain's wait and without the fixes of bugs 500 to 503 shows that the checks can fail. It gave two holders in 2 of 6 schedules, and in the first two tests below.

After these runs, the statement of a recovery and its joint cells became one version. They had been two, and the grant came after up to 20.1 s in the simulated harness, whose limit is 20 s.
Eight more schedules, with 63 recoveries, passed after that change.

## What stays in the tests

| Test in `test/runbooks` | Checks |
| --- | --- |
| `TestRecoveryOutlastsHolderBehindPartition` | A lost majority renews leases until just before the statement, and the command is killed after each write. |
| `TestBackupsFromBeforeMigrationGrantNothing` | A retired pod returns behind a partition from backups of `4ef5e91`. |
| `TestRollingUpgradeFromMapStore` | The migration and the recovery refuse while old servers run, and the migration is killed after each write. |

## Not checked

False statements, snapshots of a disk, and power losses during a write were not tried. The schedules kill at random instants, and only the simulated tests of `internal/membership/controller` kill at every step.
