# Replicated volumes under load

With 500 primaries and 500 secondaries per server, the example store missed four of its five targets, and a burst made healthy copies stale. [The current figures](../../docs/performance.md#replicated-volumes) have the method.
All runs below had 8 cores of their own, but shared the disk and the physical cores with other work. Differences below a factor of 1.5 in latency are noise.

## The roofline

| Resource | Measured | Bound for 500 simultaneous volumes |
| --- | --- | --- |
| The one disk of all four servers | 16,900 synchronous 4 KiB writes per second at a depth of 64 | A write takes two on each copy: 59 ms with one copy, 118 ms with two |
| CPU for a takeover and its first write | About 2 ms per volume, of which the data file takes 0.4 ms | 125 ms on 8 cores |
| CPU for a handover and its first write | About 10 ms per volume, in 8 HTTP calls, 4 commits and the lease traffic | 600 ms on 8 cores |

So no takeover of 500 volumes at once reaches 50 ms on this disk, and a fail-back reaches 100 ms only if the volumes do not all stall together. The profiles are flat: system calls take 40%, allocation 12% and the scheduler 10%.

## Each change

Each row adds to those above it, and has one figure per run. Latencies are the 99th percentile in milliseconds.

| Change | State syncs | Grant to write | Hung secondary | Fail-back | Timeouts of healthy copies |
| --- | --- | --- | --- | --- | --- |
| None, two runs, with leases of 2 s | 630, 536 | 185, 291 | 554, 550 | 566, 697 | Not counted |
| Marks last 30 to 60 s instead of 5 to 10 s | 362 | 200 | 546 | 624 | Not counted |
| Eight handovers at a time | 268 | 242 | 664 | 93 | 5 |
| One goroutine checks the files of all copies | 492 | 260 | 546 | 89 | 60 |
| A burst of tokens and sets shares a commit, for up to 30 ms | 98 | 217 | 632 | 114 | 46 |
| A server that finishes other slow writes gets more time | 94 | 317 | 577 | 125 | 0 |
| Fast failover, leases of 10 s and a connector that waits for a push, two runs | 88, 58 | 134, 126 | 642, 671 | 89, 96 | 0, 0 |
| A burst waits up to 20 ms, and the first expired call marks a hung server as failed | 82, 120 | 143, 202 | 641, 530 | 116, 76 | 0, 0 |

- Longer marks removed all 150 to 180 syncs per second without a fault. In return, a crash leaves the regions of up to a minute to compare.
- Pacing does not shorten the whole fail-back, which takes 0.7 to 1.3 s. A volume now waits while it still serves.
- The periodic checks of the files took 4% of the CPU without a fault. The gain of the single goroutine is below the noise.
- A commit waits until no token or set has arrived for 3 ms. A fixed longer interval would also delay every write-intent mark, so a mark alone now commits at once.
- The run with 46 timeouts did not regain its redundancy within two minutes. Another benchmark saturated the disk, calls that store state expired, and their backoff reached a minute. Those calls now get the extra time too.
- With fast failover, the takeover of the hung server's primaries falls into the stall of its secondaries, and competes for the cores. The last row was meant to finish before it. Its 20 ms exceeded the target for syncs, so the limit is 30 ms again; that combination was not measured.
- The kernel of a hung server accepts new calls, which counted as progress and kept its failure detector from expiring. A takeover then waited for another peer timeout: `fio` stalled for 850 ms instead of 470 ms.

## The wait for the end of a burst

A temporary build recorded the duration of each step on the servers. These are milliseconds in one run, before the change below.

| Step | Takeover, p50 | Takeover, p99 | Fail-back, p50 | Fail-back, p99 |
| --- | --- | --- | --- | --- |
| Commit of the token, before the term starts | 17 | 22 | 11 | 17 |
| From the term's start to the connector's session | 31 | 61 | 0 | 1 |
| The session with the other copy, which commits the token too | 0 | 0 | 7 | 18 |
| The write, with two syncs per copy | 2 | 13 | 3 | 14 |
| Commit of the new generation | 18 | 38 | 11 | 20 |
| The same commit on the other copy | None | None | 10 | 19 |
| Publication in the cell | 4 | 11 | 2 | 15 |
| Commit of the final set | 15 | 18 | None | None |

A takeover has three commits in sequence and a fail-back four, each with two syncs. A transaction took only 1.5 to 6 ms. The rest was the wait for the end of the burst, and the wake-up of the writers.
The wait polled every 3 ms, so it ended 3 to 6 ms after the last value. The writers waited in `sync.OnceValue`, whose mutex wakes one at a time.
Now the wait ends 3 ms after the last value, and a closed channel wakes all writers. The two changes were measured only together, in alternating runs:

| Build | No fault | Grant to write | Hung secondary | Fail-back | Both whole fail-backs | State syncs |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 86, 141, 80 | 97, 97, 126 | 542, 510, 537 | 66, 92, 80 | 582-736 | 64, 50, 60 |
| After | 73, 75, 75 | 89, 100, 80 | 602, 536, 538 | 60, 60, 71 | 500-558 | 64, 62, 56 |

- Only the duration of a whole fail-back has ranges that do not overlap, and it gains about 10%. The other differences are within the noise: the column without a fault has no commit, and differs as much.
- The unchanged build was also faster than in the earlier table. Most of the difference from those figures is therefore due to the machine.
- The machine's load average was 86 to 268 on 32 cores. Two more runs of the changed build had the instrumentation. One took 135 ms from grant to write, with 76 syncs.
  In the other, each synchronous write to the shared disk took 200 to 700 ms for over a minute, and grant to write took 4.2 s.

What stands in the way of the remaining targets:

- **Grant to write.** The benchmark counts from the term's start, so the time from the grant itself is longer by the token's commit, 17 to 19 ms at the median.
  The 500 first writes reach the servers over about 60 ms, and 500 writes without a fault already exceed 50 ms. The first commit waits for them, for up to 30 ms.
  A shorter limit exceeded the target for syncs, as above. The profile is flat: system calls take 26% of the servers' CPU, garbage collection 17% and allocation 7%.
- **Hung secondary.** The peer timeout is 400 ms. The remaining 110 to 200 ms have two commits for 500 volumes, which share the cores with the takeover of 500 others.

## Rejected

| Option | Assessment |
| --- | --- |
| Acknowledge before the final set is stored | It saves one commit. A crash right after the write would then need the dropped copy again once the cell has restarted. Not built. |
| Advance during the first write | If the local write fails, the other copy would already be stale. Not built. |
| A redo log shared by all volumes, and one multiplexed connection | They are the way below the roofline above, and replace most of the example. Not built. |

## Many volumes on `Open`

A daemon with one `replica.Open` per volume, 500 primaries per server and leases of 500 ms had lost its leases on 3 cores. On 8 cores it loses no write. The second run with replica sets had a quieter disk.

| Step | `4ef5e91`, one run | With replica sets, two runs |
| --- | --- | --- |
| A server is killed: syncs | 4,998 | 5,012; 5,004 |
| Grant to write, p99 | 567 ms | 802; 335 ms |
| It returns: syncs | 4,998 | **13,648; 13,964** |
| Stall during the return, p99 | 113 ms | **2,124; 710 ms** |
| Time to full redundancy | 1.5 s | **Over 5.5 s; 3.3 s** |
| Fail-back: stall, p99 | 760 ms | 739; 547 ms |
| Resynchronizations in the fail-back | 499 | 0; 0 |
| A secondary hangs: stall, p99 | 1,489 ms | 1,194; 1,154 ms |

The return was a regression ([bug 572](../bugs/fixed/bug-572-return-takes-many-syncs.md)). Each volume stored about seven states by a rename, and 1,000 did so at once, which saturated the file system's journal. Sharing eight resynchronization slots among all copies of a client
cut the stall to 669 ms, but left 140 volumes degraded after 10.7 s and all 1,000 after a replacement's 21.6 s, on a busier disk. It was not kept.

### Fewer syncs for a return

The same daemon ran with 30 primaries per server under `strace`, once per row. The table has the syncs of package `replica` in the 5 s after each step, for 60 affected volumes.

| Build | A server is killed | It returns | Fail-back |
| --- | --- | --- | --- |
| `4ef5e91` | 298 | 298 | 290 |
| Replica sets, with a rename per state | 300 | 924 | 240 |
| Updates in place, and a checkpoint that shares the next update's sync | 151 | 370 | 124 |

The 370 are 210 for the return, 100 write-intent marks, and 60 syncs of a directory when its copy is opened (bug 443). `4ef5e91` has neither of the latter two.
With 500 primaries, a return took 4,956 syncs of state files within 5 s, and 1,000 of directories. The marks of later first writes added 317 in the next 5 s.
Three alternating runs without `strace`, beside other work, gave these figures for the return:

| Build | Stall, p99 (ms) | Time to full redundancy (s) |
| --- | --- | --- |
| `4ef5e91` | 145, 310, 91 | 2.4, 3.1, 1.5 |
| Updates in place | 50, 79, 241 | 1.4, 2.0, 3.1 |

| Option | Syncs per volume that it saves, by counting | Verdict |
| --- | --- | --- |
| Two slots in the file, of which an update overwrites one | 7.5 | Kept. It also needs no commit of the file system's journal. Blanking the old slot keeps a damaged record from causing a rollback. |
| A checkpoint is written at once, and synced by the next update | 2 | Kept. It survives a crash of the process. After a power loss the copy has its earlier marks, as if the checkpoint had not arrived. |
| The checkpoint travels with the new replica set | The same 2 | Built and dropped. A copy that missed its set stayed `rebuilding`, and could not serve a repair (bugs 188 and 429). |
| The checkpoint after a resynchronization keeps recent marks | 1 | Built and dropped. A restarted primary cannot repair a marked region. |
| The secondary marks recently written regions together with its set | 1 | Not built. It saves a sync only if the next write has such a region, and the primary's own mark takes as long. |
| An append-only state file | As the first | Not built. Each append commits the journal, and a truncated file would load as an earlier state. |
