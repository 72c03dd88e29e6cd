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

## Fewer wake-ups

After sending two renewal-class datagrams within 10 ms, a loop ignores that socket's readiness for
10 ms, and reads it whenever it is awake anyway. A holder then wakes twice per tick instead of once per
reply, and an acceptor at most 100 times a second for renewals.

- The rule counts sent datagrams. Counting received ones makes a holder open a second, empty window
  after it has read its replies.
- A longer window saves little more, and goes straight into the takeover lag, which has 52 ms to spare.
- Releases share the socket and must not wait. The kernel cannot wake on content, so the sender follows
  them with an empty datagram to the acquisition socket.
- With the default `net.core.rmem_max` the buffer holds 180 full datagrams, so the window shrinks with it.

## Overload

Reading every datagram makes the queue perfectly fair, but at ten times the capacity the reading alone
takes about half of the core. Reading only what can be handled leaves the choice to the kernel's tail
drop, which is not fair at all. The loop reads 96 datagrams per 64 handled. The queue then fills with
the flooders' excess, which is what it drops, and a quiet sender's datagram that gets through the kernel
is handled in the next round. A class whose superiors fill a whole batch is not read.

The renewal socket is read last and handled first. Read first, a release could arrive just after the
read and be overtaken by the prepare that it caused.

Tasks are not in strict priority: each class gets 1,024 per iteration. They are local calls, and a
flood from the network should not starve them.
