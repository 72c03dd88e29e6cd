# Wake-ups of the runtime's monitor thread

## Problem

A rack's failover on shared CPUs costs 259 us of CPU time per moved volume, and the target is 130. Go's `sysmon` thread took 32% of a VM process in
steady state. `EnablePreemption` woke it with a system call after each answer. Such a wake-up resets its sleep to 20 us for the next 50 polls, whereas one by a timer does not.

## Options

A pod of 135 servers and 24 VM processes on 5 CPUs of a busy machine loses 63 servers; two alternating runs.

| Variant | VM processes, ms per 1.5 s of steady state | Servers, the same | All, us per moved volume |
| --- | --- | --- | --- |
| Unchanged | 353; 332 | 359; 350 | 226; 279 |
| No wake-up at all, as a bound | 245; 225 | 373; 364 | 233; 227 |
| A timer slack of 1 ms in all processes | 239; 274 | 348; 400 | 237; 243 |

Chosen: no wake-up while the watchdog's timer runs, because that timer wakes the thread within 250 ms. Servers with fast failover or short leases gain nothing, and keep the
immediate wake-up. The price is that a process whose processors all start to compute without a system call delays its loop by up to 250 ms once, instead of 20.

The timer slack gains no more. A library cannot set it for that thread, and it would lengthen the runtime's other short sleeps.

## What stands in the way of 130 us

The cost per moved volume did not change measurably. In `perf` of the servers, from 4 s before the fault to 2 s after it:

| Part | Share |
| --- | --- |
| The engine, with authentication and the harness's records | 34% |
| The runtime's sleep and wake-up of the loop's thread | 21% |
| `sendmmsg`, which on loopback includes the receiver's wake-up | 15% |
| The monitor thread | 8% |
| Reading and queueing | 4% |
| The loop's own `epoll_pwait`, `epoll_ctl` and `timerfd_settime` | 3% |
| The starvation detector's timers | 2% |

The last three rows and the monitor thread are all that the loop controls, so removing every call that moves no data would gain about 3%. That was not built.
The rest falls only with fewer datagrams and wake-ups. [transport.md](transport.md) has two failed attempts to defer a server's reads.
