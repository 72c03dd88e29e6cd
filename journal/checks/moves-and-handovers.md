# Independent check of moves, remote handovers, key rotation and the upgrade

A checker (a model) that wrote none of the code recorded real clients, and judged the record against [the promises](../promises.md#moves-remote-handovers-and-the-fleets-commands).
It found no two holders, no stale answer and no grant to a stale copy. It found one bug that ends leases, [612](../bugs/fixed/bug-612-failed-disks-during-change.md).

## Method

The driver and the check share no code with `test/audit` or `volease-bench`. They depend on real time and on chance, so they are not in the repository.

- **Cluster.** 15 acceptors in three pods, two controllers, six servers and two lookup clients ran as processes in a network namespace, with leases of 4 s. `hosts deploy` installed them, through a local substitute for ssh.
  Two or three runs shared four CPUs.
- **Clocks.** An overlay of `readSystemClock` made each acceptor, agent and client 0.99% fast or slow.
- **Clients.** 600 or 2,000 volumes each had three ranked candidates. Four servers used fast failover. In five runs, two servers were clients of agents. Each Go process made 400 lookups a second,
  and the lookup clients watched all volumes. One server refused some handovers, and did not opt in for others.
- **Generations.** Half of the volumes advanced every 2 to 10 s, and often left a copy out. In a quarter, the copy of rank 0 was always stale and kept competing. In a sixteenth, it was the only candidate during moves.
  A copy whose process was down did not answer `AskPeer`. The copies were generations in shared memory, without data.
- **Record.** Each client wrote every grant, deadline, stop, publication and answer, with the host's time before and after the call.

| Scenario | Runs | What happened |
| --- | --- | --- |
| Calm | 2 | Moves to another pod, back, and redirected on the way, beside handovers and rotations. Commands and controllers were killed. |
| Minority | 1 | Moves and handovers while one acceptor at a time was killed, paused or wiped, and during `hosts restart`. |
| Random | 4 | Concurrent moves, handovers and rotations for 130 s. Up to four acceptors, both controllers, servers, agents and the commands were killed, paused or wiped, beside partitions, one-way drops, 10% loss and blocked TCP. |
| Abrupt | 2 | A second move overrode the first. The old pod's acceptors were killed at its exit, and then its servers. |
| Disks | 2 | Three members of a cell could not write, from before a move or from a point in it. |
| Upgrade | 1 | See below. |

The first three scenarios ended with the loss of the old pod. All other clients then restarted, without a map or with the one from before every move.

## Results

The runs had 50,000 terms, 64 successful moves and 19 successful rotations, at `9779ccdf` and `28a8ba5c`.

| Check | Judged | Violations |
| --- | --- | --- |
| No two terms overlap, up to their last promised deadlines, and tokens rise | 212,151 pairs | 0 |
| A lookup or a watch names a term that was held during the call | 6,800,915 | 0 |
| No grant states a generation below one that an earlier term had published | 25,454 | 0 |
| No lease expires while its holder and a majority run | 27,828 | 1,200, all of bug 612 |
| A `moved` row names a new term of another server | 13,936 | 0 |
| Exit code 0 has only successful rows, and one for each ID | 3,265 | 0 |
| No earlier term outlasts a successful `evict` | 2,223 | 0 |
| A holder is stopped only for a command that concerns it | 13,696 | 0 |
| A handover without a fault of its servers takes less than 1 s | 4,523 | 0 |

Every volume had a primary after each loss of the old pod, also one that had moved without a holder and whose peer was dead. After each rotation, a lookup with the previous keyring failed.
An overridden move exited with 1. Ten corruptions of a record, one for each check but the last and two for the first two rows, were all detected.

Without random faults, a move between pods took 27 to 42 s. The six restart waits of `volume move --help` are 24 s here, because each wave takes a second or more besides its wait.
A server that failed together with its pod took a lease duration to fail over, because its monitor was in that pod. That is a documented limit.

Not recorded: package `replica` and data, `evict --remove-copies`, sessions of the agent, the choice and the rate of `rebalance`, and a real ssh or systemd.

## Repetition after the last changes

Six more runs used `9b3c06af`, where a moving term survives a lapse (F7) and the placement has spares: one each of the calm, random, abrupt and upgrade scenarios, and two of a new one.
That paused or cut off servers, agents and most acceptors for 300 to 700 ms, during continuous handovers and moves. The runs had 37,641 terms and 3.0 million answers, and no violation.
No pod was large enough for spares, so the change of placement that follows the upgrade of a large cluster was not recorded.

## The upgrade from `4ef5e91`

Six acceptors, four Go daemons, two agents and two lookup clients of `4ef5e91` served 600 volumes with 10 s leases and a file store. The run followed the seven steps of CHANGELOG.md, with the runbook's commands.
It replaced binaries in place of installing the package, and had no backups or alert rules. `evict` and `key rotate` followed.

**No lease expired. Only the handovers of step 3 left a volume without a primary:** for at most 37 ms in an agent's drain, and 294 ms when a Go daemon released its leases and restarted.
No lookup of 189,292 was unknown while the acceptors restarted, which took 71 s. `cluster start` refused while old servers ran. In the repetition, no lease expired either, and the longest gap was 59 ms.

Two things did not work as written, and the runbook now covers them. It advised a handover before the restart of a Go daemon, but `evict` gets `not_opted_in` from a daemon of `4ef5e91`. It also lacked step 7.

## "Replica sets" in the agent's guide

The four steps agree with G1 and `Term.advanceGeneration`, and the recorded clients of the agent used their calls. The guide omitted three things that G4 and G1 need, and now has them:
an answer carries the ID that the copy itself reports, it is read after the question while no term of that copy can change it, and the next generation has the holder's token.
