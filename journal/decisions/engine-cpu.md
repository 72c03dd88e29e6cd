# CPU and memory of the second engine

## Problem

The second engine was designed for few packets in a mass takeover. In the [peer comparison](../../peers/README.md), its first run
made 15,600 acquisitions per core-second against 63,400 for `27295ca`, and the cluster took 647 bytes per lease against 202 (one run each,
1 million volumes, a busy machine). The run then hung in its takeover phase.

## Roofline

The unit costs are those of [acquisition.md](acquisition.md).

| Work | `27295ca` | Now | Floor now | Measured |
| --- | --- | --- | --- | --- |
| An acquisition | 5 proposes; 80 datagrams per server | 5 prepares and 5 proposes; 200 datagrams per server, 6 requests at a time | 3 us; 9 us if half of the datagrams wake a node | 26-35 us |
| A tick | 3.1 datagrams each way | 5 each way, each with a group per cell | 0.07 cores | 0.40-0.42 |

Three times Redlock is 4.5 us, which is below that floor unless no node sleeps. What remains has no peak: the kernel is 20 to 30% on both sides,
and most of the rest is cache misses, because the datagrams of 32 servers interleave.

## Changes

Unless a row says otherwise, it compares the final code with and without that change, side by side on an idle machine, three times. Runs of the
same code differ by 30% there, and side by side by 1%.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| At most 16 loops of a process poll ([saturated-scheduler.md](saturated-scheduler.md)) | 2,000 clients on 4 busy CPUs | 8,013 threads; no recovery in 3 minutes | No hang since |
| Vacancies in a sparse array instead of a map (busy machine, one run) | Cluster, us per acquisition | 36.7 | 21.4 |
| A new record's vacancy is freed at its acceptance (the same) | Cluster, bytes per lease | 678 | 329 |
| No bitmap for handles that are marked in order | Client, bytes per lease; CPU gains 1 to 2% | 904-910 | 885-893 |
| A burst of attempts stays in one cohort | Cluster, bytes per lease; acquisitions gain 2 to 7% | 324-325 | 308-309 |
| The lease window grows while answers take under 2 ms (one run) | Acquiring and releasing 5,000 volumes, ms. It costs the client 55 bytes per lease | 100 | 60 |
| Extensions in the sparse array too (one run) | The same. Kept because it replaces the compaction of maps | 58 | 60 |
| Pushes on a local path are acknowledged after 2 ms (separate runs, other changes in between) | Takeover lag p99, ms. `rack-failure` in the simulator has 0.7% more packets at the acceptors | 366-373 | 281-314 |

## Tried and not kept

- **Prepares to the reserve members only once a volume has to wait** saves 2 of 10 requests. But 7 of 20,000 random schedules failed instead of 3.
- **Prefetching a record's waiter and vacancy**, which were a seventh of an acceptor's profile: 11.5-11.8 us against 10.8-11.4, in separate runs.
- **30 tick slots per rack** gave a lag p99 of 340 ms instead of 373, and **a window of 1,024 pushes** 317 (one run each). Both give up what protects small machines.
- **Heartbeats to reserve members on alternate ticks** was not built. Each acceptor is active in some cell that the server uses, so no datagram would be saved.
- **Skipping the prepare in bulk**, as `27295ca` does, was not built. It would halve the requests, but such a propose bypasses the waiters' order.
- Reordering `proposer.volume` took it from 176 to 160 bytes, which new fields have used up. A holder and a standby each have one, and a `Lease` of
  at least 240, so 500 bytes per lease need another design.

Wrong guesses: that the bitmap's map and the second decoding for the prefetch (3% of an acceptor) mattered, and that the extensions' map did. It was
a seventh of the profile only on the busy machine, whose cache other programs share.

## Second pass

The aim was less CPU and memory with the same datagrams. The simulator's terms and report for `rack-failure` stayed identical. All runs were on a
busy virtual machine, where an interrupt for an idle CPU and a first page fault are expensive.

| `perf` of real processes | Cores | Largest parts |
| --- | --- | --- |
| 800 idle servers, 37 datagrams per tick | 0.69, or 2.6 ms per tick | `sendmmsg` 21%, the harness's deadlines and observations 19%, the scheduler 11%, the monitor thread 8% |
| Their 40 acceptors | 0.41, or 40 us per request | `sendmmsg` 28%, the scheduler 21%, the engine 29% |
| `rack-failure`, servers before the first expiry | 2.1 | Timers of the lookup layer; received datagrams are 5% |
| `rolling-restart`, all nodes during the last restart wait | 7.1 of 8 | Lookups: 43% of an acceptor, against 6% for lease requests |

The roofline of 5.5 us per datagram assumed warm caches and a receiver that is awake. Here `sendmmsg` alone takes 11 to 15 us per datagram, so the
full fleet's 105,000 a second need about 1.4 cores for sending. Two cores need fewer heartbeats.

Each row compares two builds side by side, with 1 million volumes unless it names a scenario. Builds with the same cost differ by up to 3%.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| The monitor thread wakes after ten yields instead of one | Cluster, us per acquisition (one run) | 14.9 | 14.2 |
| Prefetch instructions for a second bucket, the waiter and the vacancy | The same | 15.1 | 14.0 |
| An acceptor's garbage is limited to what a collection scans | Cluster, bytes per lease with a standby (one run). It cost 5% of the cluster's CPU while loading | 571 | 515 |
| Chunks of 256 slots, which fill a size class | The same, separate runs | 510 | 502 |
| Pending sets share a pool | The same (one run); then the clients' | 502; 1,440 | 472; 1,291 |
| The log queue holds pointers | KiB per client | 308 | 8 |
| A cached next timer, no map for 16 senders, and a prefetch of the harness's deadlines. Each alone is within the noise | Cores of 320 idle servers (two runs) | 0.306, 0.296 | 0.300, 0.282 |
| All together (three runs) | Acquisitions per core-second, thousands | 27.5, 29.0, 32.5 | 28.6, 30.7, 33.6 |
| | Bytes per lease with a standby: cluster; clients | 569-575; 1,412-1,420 | 474-475; 1,226-1,247 |
| | Cores of 320 idle servers | 0.294, 0.327, 0.326 | 0.271, 0.315, 0.314 |

The first pass had rejected that prefetch, from separate runs. Not kept this time:

| Change | Result |
| --- | --- |
| One wake-up of the monitor thread per 250 ms of grants | Its share of a server in a mass election fell from 8.8% to 7.7%, and `rack-failure` did not change (three runs). The guess was that our wake-ups cause it, but it also polls while the kernel delays the loop, and after each system call of the recorder. Preemption could have been 250 ms late. |
| Huge pages for an acceptor's heap | 15.1 to 14.7 us per acquisition (one run) |
| `GOMAXPROCS=1` for acceptors | 15.8-16.6 to 14.7 us; holding is unchanged. Collections and status requests would delay the loop. |
| Prefetching the volume four handles ahead | 0 to 2% (four runs) |
| The lookup layer's timers on a 20 ms grid | 4% and 13% of the servers' CPU during the partition of `rack-failure`, with the same lag. It changes when datagrams leave. |

Live memory per lease with a standby is 5 times 82 bytes in the cell: a slot of 40, a waiter of 32, and 10 for the index and the group. Packing the waiter would save 8. In the clients it is
twice 416. Neither target is reachable with these structures.

## A takeover lag of 3.2 s

In 2 of 20 runs of `27295ca` the lag p99 was 3.2 s. A server that stops after sending a renewal, and before reading a majority's replies, keeps its old
deadline, while its records last one renewal interval longer. One of 80 servers has 1.25% of the volumes, so it sets the p99. The rack ticks every 100 ms and the replies take a few
milliseconds, which gives that frequency.

To confirm it, the harness counted each server's unanswered renewals when it stopped, in nine runs, of which six aimed at a tick. Of 720 servers, one had 5 unanswered and was the
only late one (p99 3,142 ms); one had 2, and so a majority's replies. The freeze counts from the fault, and is at most a lease duration plus the usual lag in this case too. No protocol can avoid it, because the
acceptors cannot know that their replies were lost. The comparison now reports `takeover_late_servers`.
