# Bug 972: `cluster recover` can miss a server for a minute after the new acceptors restart (open)

- **Found by:** a developer (a model), by reading the fix of [bug 987](../fixed/bug-987-recovery-misses-informed-server.md). It has not been run on real processes.
- **How it shows:** A server tells the new acceptors its version, and all of them restart. A recovery from a backup that predates a running pod follows within a minute,
  and can give two primaries. A server with many running seeds that its map lacks, such as host names, can also be late, because it reaches two in 5 s.
- **Cause:** Acceptors keep the versions in memory, a server repeats a delivered request after 60 s, and the recovery waits for 5 s of uptime.
- **Rejected fixes:** Repeating every request after 5 s adds the load of [bug 930](../fixed/bug-930-map-searches-starve-acceptors.md) for servers whose seeds are host names.
  Waiting for a minute prolongs every recovery.
- **What a fix needs:** A cheap datagram with the version, which an acceptor without a map can verify.
- **Test:** `TestRestartedSeedIsDueBeforeRecovery` marks it.

## Two further cases

An independent tester (a model) showed both on real processes, with two primaries for 5 of 5 volumes. They have no test of their own, and no fix has been tried.

- The new acceptors start with the backup's keyring from before a rotation, and get the current one under a minute before the recovery, or never (4 of 4 runs).
  `limitReachedAddresses` counts a TCP connection as delivered, although its authentication has failed. Only an authenticated answer should count.
- A server has told spare acceptors the backup's version, and the pod is added and the old one lost within a minute (2 of 2 runs, with leases of 2 s).
  `SeedSchedule.dueAt` ignores the version. A new version should make every seed due.
