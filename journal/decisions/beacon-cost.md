# The CPU time of a beacon

## Problem

With 4,000 server processes on 32 cores, fast failover took the servers from 6.9-7.2 to 13.2-14.9 cores, or about 180 us per beacon.
The target for servers and acceptors together is 1.5 times the cores of plain leases, which leaves about 120 us for both ends of a beacon.

## The floor

Each process sends 100 bytes every 100 ms and reads the echo; 50 processes per row, with `GOMAXPROCS=1`. All rows ran once, side by side and at idle
priority, on a virtual machine that other work saturated. Times there are about 1.6 times those of the full fleet, so only their ratios carry over.
CPU time and context switches are from `/proc/PID/task/*/schedstat`.

| Program | us per exchange | Context switches |
| --- | --- | --- |
| C: `usleep`, `write`, blocking `read` | 75 | 2.4 |
| Go: this loop's way of sleeping, with raw system calls and no runtime timer | 130 | 2.3 |
| The same, but the reply is read at the next send | 112 | 1.1 |
| Go: `time.Tick` and `net.UDPConn` | 285 | 7.4 |
| A server with fast failover, minus one with plain leases | 297 | 3.7 |

A beacon takes the loop's thread 11 system calls and two wake-ups: six `epoll_pwait`, two `timerfd_settime`, and one each of `sendmmsg`,
`recvmmsg` and `epoll_ctl`. The runtime's monitor thread added 1.5 switches. Its share of the extra time in `perf` was 18%. Sleeping and waking
the loop's thread took 31%, `sendmmsg` 12%, and the harness's filter, clock and records about 10%. The rest is spread over the engine and the loop,
where even a function of a few instructions shows up; that suggests cache and TLB misses, but the machine has no counters for them.

## Changes

The runtime's monitor thread sleeps until the earliest timer that exists when it goes to sleep, and wakes then even if that timer has been stopped.
That is also what lets the starvation checks work, because only this thread preempts a CPU-bound goroutine.

1. The first check was due 100 ms after a beacon, which is just before the next beacon's reply replaces it. The thread therefore woke in every period.
   At 120 ms it sleeps for two. The checks are now at 120, 160 and 200 ms instead of 100, 150 and 200.
2. The harness postponed a timer with `Reset` at each reply. The runtime wakes two threads at the first of such a timer's earlier expiries.
   It now replaces the timer. This corrects the measurement, and gains users nothing.

One of 120 servers with 500 volumes each, including lookups and renewals; three runs, with the rows side by side on a busy machine:

| Version | us per second | Change | Context switches per second |
| --- | --- | --- | --- |
| Before | 5,173; 3,426; 5,076 | | 65-67 |
| With 1 | 4,890; 3,128; 4,930 | -3 to -9% | 60-62 |
| With 1 and 2 | 4,485; 2,947; 4,483 | -12 to -14% | 49-52 |

At full scale, the host withheld much CPU time from all three runs of this version. Two were aborted for overload, and the third lost 40 healthy leases on 17.9 cores.

## Not built

| Option | Reason |
| --- | --- |
| Checks from 220 ms, so that the thread sleeps for three periods | It would gain about 2%, and halve the time that is left for a starved loop's beacon. |
| A kernel timer or a signal in place of the runtime timers | The goroutine that receives it waits in the global run queue, and it does not wake the monitor thread. |
| Fewer `timerfd_settime` and `epoll_ctl` calls | Together they take 2%. |
| Reusing the checks' timers | Their allocation takes 1%, and `Reset` has the cost of change 2. |
| Reading the reply at the next beacon | It lowers the floor by only 14%, and a pause of 300 ms would suspend all terms. |

## What remains

Scaled to the full fleet, the floor in Go is about 80 us per beacon, or 3.2 cores, and a server still pays nearly twice that. The monitors add about 1.8 cores.
Even at the floor, that is the whole allowance of 5 cores. So the target also needs cheaper plain leases; the loop alone cannot meet it.

[Two later pairs of runs](beacon-slots.md#the-full-fleet-on-32-cores) had ratios of 1.65 and 1.88. The target would need beacons that cost 23 to 43% less. In a profile of 150 server processes and their acceptors, no function
of the engine had over 1%, and the runtime's monitor thread had 8.5%. Removing the permanent starvation timers and the harness's timer gained nothing: 100 servers used 0.118 and 0.109 cores without them, and 0.115 and 0.106
with them, side by side on a busy machine. A period of 120 ms would save a sixth of the beacons, but leaves 1 ms for the reply after a partition of 300 ms. It was not built.
