# Renewal: entries in a batch, or groups

## Problem

With one entry per volume, 2 million leases are 3.3 million renewal entries a second over the five acceptors of their
cells. etcd holds the same keys on 4,000 leases for about 0.3 cores. No tuning of entries closes that gap.

## Options

| Design | Cost per interval | Outcome |
| --- | --- | --- |
| Entries in a batch | One entry per volume and acceptor | The `baseline` commit. It remains as the fallback. |
| A group per (server, acceptor) | One entry per acceptor | Not built. `D` is bounded by the term with the least time left (R7), so one cell without a majority would shorten the leases of every other cell that shares the acceptor. |
| A group per (server, cell), by sequence number | One entry per cell and acceptor | Not built. It needs acknowledged join and leave logs per member, and a lost leave keeps a record alive until it is repaired. |
| A group per (server, cell), by digest | The same | Chosen, commit `c77e617`. Any disagreement stops the extension by itself. |

A mismatch at one member dissolves the whole group, although repairing only that member would send a fifth of the
entries. The repair needs state per term and member; dissolving needs none, and its worst case is the baseline's cost.

## Gains

Datagrams and bytes sent per second by all nodes, in the simulator, with `scenarios/steady.yaml` (160,000 volumes, with
standbys, watches, churn and VM lookups). The simulator is deterministic, so each figure is one run.

| Commit | Change | Datagrams/s | MB/s |
| --- | --- | --- | --- |
| `ab8154c` | Entries, direct confirmations | 65,839 | 14.15 |
| `c77e617` | Group renewal | 56,539 | 5.76 |
| `d4b855d` | Relayed confirmations ([lookups.md](lookups.md)) | 11,729 | 1.23 |

[The measurements](../checks/measurements.md) have the CPU figures on real processes.

## Acquisitions

A new term costs a prepare, a propose and three renewals (R7): 25 entries each way. In `BenchmarkAcquire`, which has
no sockets, on a busy machine:

| Commit | Change | us per lease | Request datagrams per lease |
| --- | --- | --- | --- |
| `e7f653e` | | 21.6 | 1.08 |
| `800a43a` | Terms granted in bulk join a young group at their first renewal | 16.5 to 17.0 | 0.62 |
| `f1fe228` | The propose attaches to the group, and vacant cells skip the prepare (R14) | 8.1 | 0.23 |

Three times Redlock needs about 5 us with sockets, which only a single round could approach. Two objections had kept us from
building it. A standby's first request would cost a release and a tombstone at five acceptors: a server's first 24 attempts now
prepare, and the others skip the prepare only after 16 vacant volumes in a row. And the group's renewal would overtake the
propose, which travels in a lower class: a young group's renewals now use that class too.

At first only the group's first renewal did. The second overtook the proposes at the slowest members, and the mismatch
dissolved the group: 402,000 datagrams of single renewals for 2 million leases, against 104,000 once all three did.

The probe was at first per cell. A server's 500 volumes are spread over 5 to 20 cells, so a third to all of them still prepared.
With one probe for all cells, and mature terms kept out of young groups, the requests fell from 503,000 to 364,000 datagrams.
Answering consecutive datagrams of one transmission together halved the replies to proposes in the simulator; on a busy
machine its CPU gain was within the noise.

With sockets the gain is smaller than in the engines, because half of the cost is in the kernel
([The measurements](../checks/measurements.md)). Not built: growing the acceptor's table in place (13% of the engines' time), and
a shorter encoding of the propose (28% of its bytes).

## Refilling one member

Holding 2 million leases took 0.96 cores just after loading, and needed 20 s to fall to 0.38. The guesses were the 30 s in
which a lossy acceptor is not skipped, the pacer, and the tick's planning. All three were wrong. Counters showed groups being
dissolved at a rate that halved with each tick: 3,823, 2,071, 1,395, 509. One member's mismatch dissolved a group, the
renewals into the next group skipped whichever members looked slow during that burst, and so that group mismatched too.

| Option | Result |
| --- | --- |
| Send every joining renewal to all members | Not built: skipping is what lets a congested member's link recover |
| Ignore a mismatch until a majority needs that member | Not built: the refill would come at the moment of the next failure |
| Keep the group, and renew its terms once at that member (chosen) | Dissolutions after loading: 9,000 to 0; while loading: 10,500 to 370. Cores in the first 6 s: 0.96 to 0.55 (4+2 CPUs, one run each) |

With 2% corruption and 30% late duplicates, the simulator then showed 8% *more* datagrams. Repeating the refill for a lossy member
and letting small refills share datagrams changed nothing. The cause was older: the refusal of a late duplicate started a new
renewal round, and groups now lived long enough to get many. Ignoring overtaken refusals took the acceptors from 2,450 datagrams a
second to 1,530 (2,250 before all this), and lag p99 from 580-880 ms to 515, which is the floor with those clocks (three seeds).

The acceptors' profile had a second cause: the sweep was 43% of their CPU. A record that a renewal creates below the floor has a promise
above its ballot, which took an extension for the whole term, 88,000 of them on one acceptor. That kept the sweep at its fast
rate. One bit in the slot now says that the promise is the floor.

Under load the attempts' window is small, so most young groups had fewer than 64 terms, and all of those were dissolved at their
first tick. A small group now lasts as many renewals as it has terms, which bounds the cost at twice the best choice. With 500,000
volumes on 2 CPUs, acquisitions per core-second rose from 53,900 and 54,800 to 78,100 and 80,100; holding did not change.

## Memory

A record is 32 bytes in a table sorted by hash, so misses stop early at a load of 78% to 90%. The first version measured
360 bytes per lease over the cell, because replaced shards stayed resident until the next collection. Returning their pages
at once (`fc3a5fc`, with the higher load) gave 208 to 217.

## What went wrong

- A delayed join attached a record to a group whose expiry had moved on, which pinned a dead holder's lease for 8.2 s.
  A join now attaches only if the record's own expiry has reached the group's.
- With a long lease and a short interval, R8's allowance kept `D` below the lease duration for ever, so holders renewed
  once per round trip. Such settings are now refused.
