# Independent check of the release candidate

A checker (a model) that wrote none of the code recorded real clients at `83ecef2c`, and judged the record against [the promises](../promises.md#added-after-40861a1c).
It found no two holders, no stale answer and no lost write. One workload of `test/audit` [failed its limit on unknown answers](#unknown-watch-answers-after-a-partition).

## Method

The driver and the judge share no code with `test/audit` or `volease-bench`. They depend on real time and on chance, so they are not in the repository.

Acceptors, a controller, Go servers and lookup clients ran as processes in a network namespace, with 10 s leases and signals and nftables as faults. One or two runs shared three or five CPUs of a busy machine.
Each volume had three ranked candidates. Servers wrote every grant, deadline and release to a mapped file, which survives a kill. Each lookup client made 1,000 or 2,000 lookups a second, and watched as many volumes.
Every run had a new random seed, and none was discarded.

| Scenario | Runs | Load | Faults |
| --- | --- | --- | --- |
| Large servers | 3, one with fast failover | 4 servers with 12,000 claims each | A second server was killed, paused or cut off 10 to 60 ms into a mass release or a drain, or killed at its first grant of a takeover. A majority restarted, and a server was killed as it voted again. |
| Many owners | 1 | 220 owners with fast failover. Two monitors had 113 and 107, and later one had all. | Kills, pauses of 250 ms and 1.5 s, partitions, one-way drops, 5% loss, and a dead and a paused monitor |
| Drains | 1 | 9,800 volumes, and 200 more in the inventory without a candidate | `Drain`, `evict` and `transfer` under 8% loss, just after the kill of a standby, and two drains without a kill |
| Move | 2 | 3,000 volumes moved to another pod | Servers were killed, paused and evicted, and acceptors cut off. The old pod was then killed. All other nodes restarted, two without a map and one with an old map, and the old pod returned. |
| Store | 1 | The example store: 3 hosts, 40 volumes with two or three copies, and an NBD client for each | 26 rounds: kills alone, in a takeover and in an eviction, pauses, and kills of all hosts, once with all acceptors |
| Upgrade | 3 | 6 servers, 20,000 volumes | See below. |

## Results

The runs without the store had 655,664 terms.

| Check | Judged | Violations |
| --- | --- | --- |
| A term begins after the release or the last promised deadline of all earlier ones, and has a higher token | 529,864 | 0 |
| A lookup or a watch names no term that had ended before the call, or began after it | 4,358,497 | 0 |
| A `moved` row names a released term and a later one of another server | 214,131 | 0 |
| Every volume with a candidate has a primary at the end | 125,800 | 0 |
| A read returns the last of 59,740 acknowledged writes to its block | 69,946 | 0 |

A lease expired only in a pause or partition of its holder, or in the restart of a majority. The judge detected an overlap, swapped tokens and stale answers in a corrupted record.

| Event | Longest time until the next grant |
| --- | --- |
| A large server is killed | 9.9 s, and 12.7 s if the successor was killed too. With fast failover it was 431 and 862 ms. |
| A large server's successor fails during a mass release or a drain | 3.8 s. P5 was missed for 78 volumes. That is a [known issue](../../docs/known-issues.md), which stated 3.7 s. With fast failover it was 561 ms. |
| One of many owners fails | 482 ms, and 578 ms if it only transmits |
| A handover under 8% loss, also with a dead first standby | 448 ms, of 14,726 |

Under loss, the second standby won 141 of 8,833 handovers in which both ran. That is 1.6%, and 2.4% in the worst kind of round. It won all 3,385 with a dead first standby.
A rebalance of up to 3,951 volumes beside the 200 without a candidate took at most 1.5 s. The moves took 82 and 87 s under their faults. The store returned no error, and stalled for at most 10.4 s.

With seed 79129, the workloads `one-pod`, `fast-failover` and `relays` of `test/audit` passed. So did the three tests of `test/replicas` that write during faults, with 21,217 acknowledged writes.

## Unknown watch answers after a partition

`TestPromisesHoldUnderFaults/mixed-versions` with `-seed 79129` failed the check "unknown share" in both of two runs, and passed all other checks. An upgraded agent was in the isolated pod.
Its watches asked about 70 ms after the partition had ended, and 40 and 53 answers about healthy holders were "unknown". That is 1.2% and 1.5% of its answers, where 1% is allowed.
In the examined run, they took about 100 ms, and none was unknown in the next interval. P6 permits such answers.

One run of `40861a1c` had the same burst with 15 answers, and passed. The lookup code has since gained only an accessor and new names. Ten runs with the default seed had at most 2 unknown watch answers.
**The cause was not traced, and no test marks it.**

## The upgrade from `4ef5e91`

Acceptors, six Go daemons and two lookup clients of `4ef5e91` served 20,000 volumes with a file store. The runs followed the steps of CHANGELOG.md, and ended with a `rebalance`. They replaced binaries in place of installing
the package, and had no backups or alert rules. Each daemon released all its leases at once when it stopped.

| Cluster | Leases lost | Longest freeze | Median |
| --- | --- | --- | --- |
| Two pods of 5 acceptors | 0 | 467 ms | 209 ms |
| The same, with the same CPUs as a move | 0 | 841 ms | 295 ms |
| One pod of 18 acceptors, whose cells the controller then moved to fewer members | 0 | 585 ms | 236 ms |

Only the daemons' restarts in step 3 froze a volume. None of 1.2 million answers was unknown while the acceptors restarted, and none while the cells moved. `cluster start` refused while old servers ran.

## Review of the last commits

| Commit | Finding |
| --- | --- |
| `9bb4e3e2`, the first standby is preferred | It changes only which confirmed standby a release names, and no vote or deadline. A holder of `4ef5e91` ignores the new flag. The selected standby's confirmation can be one timer interval older. |
| Its tests | "rank order" counts every inversion, as at `40861a1c`. The rebalance on real processes has the schedule of `40861a1c`, and a simulated run is added. **With `-short`, it is still weaker:** the rebalance may take 6 s instead of 1.5 s. Only the additional run with the race detector uses that. |
| `1e57219d`, standard names | A comparison by tokens shows only changed names and comments. The 26,269 functions of `volease` have the same sizes before and after. |
| `616ffcc4`, the order of packages | The list has the same 70 packages, and `test/operations` is first instead of 66th. It is an order and no exclusion, but `test/runbooks` is 68th. |

## Not checked

- Clock drift, a power loss or failing disks, more than one machine, and more than four beacon slots.
- The sizes of a drain's batches, and generations outside the store and `test/replicas`.
- Agents outside `test/audit`, and its workloads `four-pods` and `unreliable-clients`.
- An upgrade with etcd, agents, package `replica` or the Debian package, and a rollback.
