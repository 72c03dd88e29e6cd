# Wake-ups of an idle server

## Problem

`steady --full-scale` without VM lookups used 6.7 of 32 cores at `40861a1c`: 1.9 in the acceptors, and 4.8 in the servers. The target is 2.5. That was one run, in which the
CPUs waited 142 s in all for the host. A server thus spends 3.6 ms per renewal interval, for which the report counts 25 packets.

## Profile

This is `perf` of 26 such servers, with the first of the two changes below.

| Part | Share |
| --- | --- |
| The event loop. `sendmmsg` is 7% of the total, and the harness's records of deadlines 6% | 50% |
| The runtime's monitor thread | 21% |
| The scheduler | 13% |
| The harness's observations and writes | 12% |

`strace` shows what the monitor thread does. It wakes at the exact expiry of a runtime timer, and the thread that must run the timer sleeps in `epoll_pwait`, which has a slack of 0.1% and a unit of
1 ms. Until then it polls every 20 us, about 25 times for a timer of 2 s. It also wakes at the old expiry of each canceled timer. An idle server has these timers:
the polls of the map file (2 s) and the keyring (5 s), the check of the map version (3 s), the watchdog after each batch of watch answers, and the
[starvation detector](saturated-scheduler.md) around each iteration.

## Tried and not kept

The check of the map version and the poll of the map file moved to the event loop's `timerfd`. That took 320 servers from 0.332 and 0.340 cores to 0.272 and 0.275, side by side.
The first change alone showed no gain with 40 servers.

But the check was a task, and a task sets the starvation detector's timers for 3 s, which is the default renewal interval. So it had kept them set for good. Without it, an idle holder of a 10 s lease
on one processor lost the lease when its process started 500 or 1,000 CPU-bound goroutines, and kept it with 200. `40861a1c` keeps it with all three. A review (a model) found this; no test covers it.
18% of an idle server's CPU time is not worth a lease.

## Roofline

Without any time in the monitor thread, the scheduler and the harness, the servers would need 44% of their 4.8 cores, and the fleet 4.0. So no change of timers reaches 2.5 cores.
That needs fewer datagrams, and 18 heartbeats per tick are [the floor](heartbeat-count.md) of this placement.
[engine-cpu.md](engine-cpu.md) has the rooflines of the peer comparison's holding and acquisitions. One run at `40861a1c` had 0.86 cores, 33,600 per core-second, and a handover p99 of 4.3 ms.
