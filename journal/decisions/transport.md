# The event loop

## Problem

Four thousand server processes and their acceptors share one machine in the full-scale run. There a
datagram costs 5.5 us to send and receive, and waking a process costs 60 to 200 us. Almost all of the
idle fleet's CPU is wake-ups, so the loop is designed around their number and their price. Under
overload it must do the opposite: never sleep, and spend its time on the right datagrams.

## How to sleep

CPU of all threads per operation, in us; `go test -bench . -cpu 1,8 ./internal/node/transport`, three
alternating runs on a shared virtual machine. A round trip is a task, a datagram to another loop, its
echo, and the caller's wake-up.

| Version | Timer wake-up | Round trip |
| --- | --- | --- |
| Blocking `ppoll` on the sockets and an eventfd (the baseline) | 332-448 | 216-292 |
| Park in the runtime's poller on an epoll descriptor; timerfd; ordinary system calls | 233-315 | 89-97 |
| The same with raw system calls (chosen) | 107-202 | 54-73 |
| The same with runtime timers instead of the timerfd | 196-227 | |

A blocking system call keeps the processor until the runtime's monitor thread takes it away, so each
sleep woke the monitor and a further thread. With `GOMAXPROCS=1` the goroutines that the loop had just
readied also waited for that. Any ordinary system call wakes the monitor as well, and so does every
runtime timer. Runtime timers are also rounded to a millisecond. The timerfd costs a fifth descriptor.

`Submit` interrupts the sleep by setting the read deadline, which readies the goroutine without a
system call.

Leaving the monitor asleep has a price: it is what preempts goroutines, and what polls the network in a
busy process. So the loop wakes it on purpose after 10 ms without sleep, and after a grant,
which starts application code. An application that later spins on all processors
with no system call delays the loop until the next runtime timer, at most the 5 s keyring poll.

## Fewer wake-ups: tried and removed

After sending two renewal-class datagrams, a loop ignored that socket's readiness for a window, so that
a holder woke twice per tick instead of once per reply. Commit 1c2bc89 has a 10 ms window, with an empty
datagram to the acquisition socket to keep releases prompt; 514beac has 1 ms.

The guess was that renewals have seconds to spare, so the delay would be free. It was not. A holder that
dies with unread replies leaves records that outlive its deadline by a renewal interval. With 80 servers
failing at once and 10 to 20 ms of delay, that is likely for one of them, and one server is more than 1%
of the volumes. One run had a takeover lag of 203 ms at the median and 3.2 s at p99, which fits.

Cores of 800 idle server processes with 20 acceptors, three alternating runs:

| | No window | 1 ms window |
| --- | --- | --- |
| Ticks at random times | 0.305-0.365 | 0.286-0.298 |
| Ticks on a 20 ms grid (the default) | 0.263-0.296 | 0.279-0.318 |

The grid gains as much without delaying anything, and the two do not add up. The 10 ms window was
within 5% of the 1 ms one, in two runs on a busy machine.

## Aligned ticks

In the full fleet an acceptor woke once per renewal, at 55 us each. The 20 ms grid above had been measured with one clock
for all processes; real hosts, and those of the harness, have unrelated clocks. Servers now round their ticks to slots on
the clock of their pod's first acceptor, which every reply samples anyway (R8). Nothing is delayed.

Cores of 1,600 server processes and 40 acceptors on 8 CPUs, four variants side by side on an idle machine. A range is two runs.

| Variant | Acceptors | Servers |
| --- | --- | --- |
| 20 ms grid on each host's own clock | 0.56-0.60 | 0.59-0.60 |
| Shared slots of 100, 200 and 500 ms | 0.45; 0.37-0.44; 0.37 | 0.67; 0.65-0.70; 0.66 |
| 200 ms, and the acceptor defers a burst for 0.5 ms | 0.33 | 0.62 |
| 200 ms, and the holder defers its replies for 1 or 3 ms | 0.40; 0.39 | 0.65; 0.65 |
| 200 ms, and both defer (0.5 and 2 ms) | 0.33 | 0.59 |
| 200 ms, without the keyring poll | 0.41 | 0.53 |

Kept: slots of 100 ms, and a deferral of 1 ms in the acceptor that only datagrams of two different senders start. Deferring at
the holder failed a second time: its timer costs as much as the wake-ups that it saves, and in the peer comparison it raised the
client's CPU from 0.14 to 0.17-0.19 cores. Longer windows (2 and 3 ms) gave 4.16 cores for the full fleet against 4.05,
with 8% more datagrams, probably because members then look slow and ticks skip fewer.

The slot length, one run each in the peer comparison:

| Leases | Slot | Cores to hold | Other |
| --- | --- | --- | --- |
| 10 s | 100, 30, 10 ms | 0.26, 0.32, 0.49 | Lookup p99 3.2, 3.4, 3.7 ms |
| 1 s | 100, 50, 30, 10 ms | 2.8, 3.1, 3.2, 3.9 | Freeze p99 1.13, 1.46, 1.40, 1.42 s |

The guess that bursts of ticks cause the lookups' tail was wrong. The freeze gains because leases that were renewed together
expire together, so a standby's takeovers share datagrams; with three slots it also depends on the fault's phase, by up to 100 ms.

## One event per sleep

With several processors, an idle thread of the runtime waits on the loop's epoll descriptor while the loop runs, and each arriving
datagram woke it: 13% of an acceptor's CPU in bulk acquisition. Sockets are now `EPOLLONESHOT` and are armed only before a sleep.
The same commit runs iterations inside the runtime's read callback, which saves one poll per sleep, and wakes the monitor thread
for a grant instead of for any acquisition datagram. Three pairs of runs, side by side:

| | Before | After |
| --- | --- | --- |
| Acquisitions per core-second | 31,800, 41,300, 39,100 | 34,600, 42,900, 43,900 |
| Lookups per core-second | 24,900, 25,000, 25,300 | 27,100, 25,700, 25,900 |
| Cores to hold | 0.38, 0.36, 0.36 | 0.39, 0.36, 0.33 |

## What holding still costs

A tick in the peer comparison is 3.1 datagrams each way, 3 iterations and 1.3 thread sleeps, and costs the client 140 to 200 us:
the Go scheduler and its futex calls 35%, `sendmmsg` 16%, the engine's cache misses 20%, the keyring poll 4% plus its wake-ups,
authentication 3%. Considered and not built:

- **No keyring poll** saves 0.03 to 0.05 cores there, and about 0.35 in the full fleet, since a runtime timer wakes two threads. But
  that timer is also what bounds the sleep of the monitor thread, and a `stat` on the loop could block renewals.
- **One poller or one poll for all clients of a process** would help only the comparison: a server opens one client. The
  comparison has the opposite case instead, etcd with a connection per server.
- **Cheaper authentication** has 3% to gain.

The harness's recording was a quarter of the servers' CPU in the full fleet. Avoiding a map and a mutex there took the servers
from 2.80 to 2.63 cores (one run each); that is no gain for users.

## A stall of the whole fleet on one machine

One `rack-failure.yaml --full-scale` run collapsed while the host withheld CPU. Pausing all 4,200 processes for 3.5 s reproduces
it. Followers fall back to direct confirmation, which is a million datagrams a second, and the machine carries 780,000. The
first attempt lost 5,186 leases. After the fixes in [lookups.md](lookups.md) it lost 38, but the load had still not fallen 17 s later.

## Segmentation offload

With `UDP_SEGMENT`, an echo of 64 full datagrams took 622-675 us of CPU instead of 1,154-1,347. It needs
datagrams of one size to one peer, so the format would need padding, and the loop a fallback for devices
that refuse it. Only bulk acquisition sends such runs, so only that class uses it
([acquisition.md](acquisition.md)). `UDP_GRO` would need 64 KiB per received message for an estimated 1%, and was not built.

## Sending lookups in the background

A client that asks 3,960 holders spent half of its one loop in `sendmmsg`, and at 60,000 lookups a second its latency followed a random walk
between 2 and 28 ms. A full batch of the lookup class now goes to a goroutine. Client and cluster on the same 8 CPUs of a busy machine, two or three runs each:

| Batches in the background | Peak lookups a second | p50 at 60,000, ms | p99, ms | Cores at 60,000 |
| --- | --- | --- | --- | --- |
| None | 69,000-72,000 | 4.6 | 18-22 | 3.9 |
| 3; half of the batches were still sent inline | 76,000-81,000 | 1.1-1.2 | 5.0-7.7 | 4.4-4.6 |
| 64 (chosen) | 110,000-113,000 | 1.2 | 4.8-5.7 | 4.5 |

On an idle machine, from `476e1fd` to `15b03cc`, which also holds leases more cheaply: p99 3.9-8.5 to 2.5-3.0 ms, and 20,600-26,100 to
28,000-34,300 lookups per core-second (three alternating runs).

The remaining tail recurs every 100 ms, when the 132 servers of a slot tick on the CPUs that the comparison's lookups share. The remaining cost has
no peak: two thirds is at the holder, which wakes with cold caches for almost every lookup, and no function outside the kernel exceeds 2.5%.

## Overload

Reading every datagram makes the queue perfectly fair, but at ten times the capacity the reading alone
would take an estimated half of the core. Reading only what can be handled leaves the choice to the kernel's tail
drop, which is not fair at all. The loop reads 96 datagrams per 64 handled. The queue then fills with
the flooders' excess, which is what it drops, and a quiet sender's datagram that gets through the kernel
is handled in the next round. A class whose superiors fill a whole batch is not read.

The renewal socket is read last and handled first. Read first, a release could arrive just after the
read and be overtaken by the prepare that it caused.

Tasks are not in strict priority: each class gets 1,024 per iteration. They are local calls, and a
flood from the network should not starve them.

At ten times the capacity, throughput stayed at 88-95% of its peak with full datagrams, and at 83% with
one operation per datagram (`volease-saturate`).
