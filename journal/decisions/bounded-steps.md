# No step of an event loop grows with the data

## Problem

A node with fast failover may pause for 300 ms. [Bug 723](../bugs/fixed/bug-723-large-move-ends-leases.md) showed one step that took longer, so
`test/steps` measured the thread CPU time of every call into an engine: two servers with 200,000 leases with generations, one cell of three
acceptors, and a watcher. The table has the longest call, on a shared 2.8 GHz Xeon.

| Event | Node | Before | Now |
| --- | --- | --- | --- |
| A map rebinds 131,072 volumes | Acceptor; holder; standby; watcher of 200,000 | 300; 429; 246; 82 ms | Under 7 ms |
| All terms expire after a pause | Holder; acceptor; watcher | 396; 32; 114 ms | Under 12 ms |
| All terms are suspended; resume | Holder | 117; 63 ms | Under 7 ms |
| A member restarts | Holder; watcher | 88; 100 ms | Under 7 ms |
| `Close` with 200,000 standbys | Standby | 71 ms | Under 5 ms |
| The keep-alive lapses | Holder | 46 ms | 7 ms |
| `Stats`, and so each scrape | Holder | 11 ms | Independent of the leases |
| An index of a table with 33,554,432 records is rebuilt | Acceptor | 102 ms | 1 ms in an insertion, 6 ms in a sweep |

The watcher of the last column has 100,000 volumes, and that column excludes page faults.

## Options

- **Fewer rebindings per version** (not built). A move would need 64 versions of a 2.5 MB map, and a node that skips them would still take one step.
- **A coroutine that only sends beacons meanwhile** (not built). Renewals, calls and answers would have to wait in a second queue.
- **Steps, with each object brought up to date before it counts** (chosen).

| Work | Why a delay is safe |
| --- | --- |
| A holder adopts a map | Each configuration is its own `Cell`. A group keeps the old one until its turn, like a server that lacks the map. |
| An acceptor rebinds | `mapChange` keeps all inputs, so the result does not depend on when. A change of a generation applies it first. |
| Expiry | A group with an unchecked deadline counts no acceptance, and sends no renewal. |
| Suspension | A term is suspended before its own acceptance counts. |
| A reset session | The instances go at once. The ballots are detached before the next instance is set. |
| Other changes of all volumes | A volume gets them before its next answer. |
| A relay's report | Each step is a late report. |

With all three budgets set to 1, the random schedules and the traces of `test/failover`, `test/moves` and `test/protocol` showed no overlap or stale grant.

The check first failed by chance: under a busy hypervisor, page faults and steal time gave single calls up to 139 ms. It now touches its heap first, and
takes each call's least time in up to three identical runs. The second and third run only if the first has a long call.

[Bug 950](../bugs/open/bug-950-long-steps-at-largest-sizes.md) lists the steps that remain.

## The acceptor's work in a takeover

40 servers with 2,000 primaries each failed in the testbed, with 360 standbys. The engine took 2.7 us per volume at each of five members, which is
14 us of the 34 us that real acceptors take. Expiry and the choice of the standby are 36% of that, the promises 26%, and the proposes 37%. The
largest functions are cache misses of 8 to 12% each, so no change was made. Budgets of 1,024, 2,048 and 4,096 records gave the same number of
datagrams within 0.5%, and the same takeover time.
