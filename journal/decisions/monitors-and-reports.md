# Monitors, and the delivery of their reports

## Problem

A monitor must tell the right acceptors within milliseconds that an owner has lapsed. The prototype sent every report three times to all 100 acceptors, and repeated
that for each owner of a rack. On saturated CPUs false reports came in bursts, and their 300 datagrams each were a suspected cause of the collapse.

## Who gets a report

| Option | Result |
| --- | --- |
| Only the acceptors that the owner uses, listed in its beacon | Not built. With a tenth of its 500 volumes in other pods, a server uses most members of the fleet anyway. |
| One rack's servers share two monitors, so that one datagram names 40 of them | Not built. Such a monitor cannot tell its own isolation from the rack's failure, and the two racks then depend on each other. |
| Three blind copies | 3 datagrams per member. A member that misses all three keeps the record for 10 s. |
| **One datagram per member for all lapses of 50 ms, acknowledged cumulatively** | In the simulated pod, the 80 reports of a rack took 940 datagrams to 19 members, two of them dead: 0.6 per report and member, and about as many acknowledgements. |

The acknowledgement also lets a report wait for the end of a partition, and lets the monitor withdraw it once the owner is back. Package `channel` was the obvious
way to retransmit. Its window shrinks to three slots when answers are late, which is exactly during a takeover, so the reporter has its own timeout per member.

## A monitor that is late

A paused monitor wakes up with expired timers and a socket full of beacons, of which an iteration handles 64.

| Option | Result |
| --- | --- |
| Rely on the mass silence rule | It needs more than two overdue owners outside one rack, so it does not protect a small cluster. |
| Send a datagram to itself, and report once that arrives | Exact for the kernel's queue, but the fair queue can still hold a beacon behind it. |
| Report only while the socket is empty | During a takeover it is rarely empty, so the later owners of the rack would wait. |
| **The event loop tells until when it has handled everything** | It notes the previous `Advance` whenever it has emptied the renewal socket and its queue. That costs no system call, and at most one further iteration per scan. |

## Selection

Servers rank the candidates by a rendezvous hash, so a new map moves only the owners of an acceptor that has left. Of 800 servers, each of 20 acceptors gets 20 to 60.
Acceptors in no cell are preferred only if they number half the members. Otherwise one spare would monitor a whole pod, and its failure would make all of it fall back.

## The wire

The three flags of the design became one field with five values, because only those combinations occur. The fifth marks a plain request of an owner that has opted in,
from which `volease status` learns who has fallen back. Beacons carry the flag of the lookup layer: in the lease layer, an acceptor of the previous release would
have opened a session for each sender, and overwritten its confirmed map version.
