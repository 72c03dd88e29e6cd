# The event loop

## Problem

Four thousand server processes and their acceptors share one machine in the full-scale run. There a
datagram costs 5.5 us to send and receive, and waking a process costs 60 to 200 us. Almost all of the
idle fleet's CPU is wake-ups, so the loop is designed around their number and their price. Under
overload it must do the opposite: never sleep, and spend its time on the right datagrams.

## How to sleep

CPU of all threads per operation, in us; `go test -bench . -cpu 1,8 ./internal/transport`, three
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
busy process. So the loop wakes it on purpose after 1 ms without sleep, and when acquisition traffic
arrives, since a grant starts application code. An application that later spins on all processors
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

## Segmentation offload: not adopted

With `UDP_SEGMENT`, an echo of 64 full datagrams took 622-675 us of CPU instead of 1,154-1,347. It needs
datagrams of one size to one peer, so the format would need padding, and the loop a fallback for devices
that refuse it. Only bulk acquisition sends such runs, and its profile puts the gain at about 7%.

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
