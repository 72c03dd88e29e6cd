# Bug 972: `cluster recover` can miss a server for a minute after the new acceptors restart (open)

- **Found by:** a developer (a model), by reading the fix of [bug 987](../fixed/bug-987-recovery-misses-informed-server.md). It has not been run on real processes.
- **How it shows:** A server tells the new acceptors its version, and all of them restart. A recovery from a backup that predates a running pod follows within a minute,
  and can give two primaries. A server with many running seeds that its map lacks, such as host names, can also be late, because it reaches two in 5 s.
- **Cause:** Acceptors keep the versions in memory, a server repeats a delivered request after 60 s, and the recovery waits for 5 s of uptime.
- **Rejected fixes:** Repeating every request after 5 s adds the load of [bug 930](../fixed/bug-930-map-searches-starve-acceptors.md) for servers whose seeds are host names.
  Waiting for a minute prolongs every recovery.
- **What a fix needs:** A cheap datagram with the version, which an acceptor without a map can verify.
- **Test:** `TestRestartedSeedIsDueBeforeRecovery` marks it.
