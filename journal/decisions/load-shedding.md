# Shedding lookups without timestamps

## Problem

A starved server answered requests that had waited for seconds, and queried all its own watches ([bug 720](../bugs/fixed/bug-720-starved-host-collapses.md)).
The kernel's receive timestamps use the wall clock, which the lease path must not read.

## How a node knows that it is late

| Option | Result |
| --- | --- |
| The time since the socket was last empty | Not built: an idle server sleeps for seconds, so each fresh request would look old. |
| The sender's stamps | Not built: it needs a clock offset for each sender, and cannot judge a VM's first request. |
| The queue's depth | Not built: a takeover's burst at a healthy standby looks the same. |
| The lateness of the node's own timer (chosen) | It is a lower bound of the stall, costs one clock reading, and works in the simulator. It misses a stall that ends before the next timer. |

## What it drops

The probe of bug 720, on CPUs that others used too. About 0.7% of the lookups are unknown without any fault.

| Rule | Leases lost | Unknown lookups (%) |
| --- | --- | --- |
| None | 1,450; 3,039; 0 | 61; 58; 54 |
| After a stall of 200 ms, keep the newest share of the socket, as if arrivals were even | 0 | 0.7 |
| After a stall of 400 ms, drop all requests in the socket (chosen) | 0; 0; 0 | 1.2; 0.8; 0.8 |

Senders back off, so arrivals are not even: the first rule answered requests of 1.6 s. Replies, pushes and lease traffic are never dropped for a stall.

A dead rack on three saturated CPUs had a freeze p99 of 1,299, 2,977 and 2,754 ms without dropping and yielding, and 1,054, 1,216 and 896 ms with them, on three seeds.
The last build also had [fewer wake-ups of the monitor thread](runtime-monitor-wake-ups.md). Lookup clients never yield.

## How long watches yield

Two workloads pull in opposite directions. Starved servers need a long yield. But when the relay pauses for 3 s, all healthy servers query their watches at once,
stall briefly in that burst, and must not yield. Each figure is one run.

| Rule | Starved servers: leases lost, unknown lookups (%) | Paused relay: unknown watch answers (%) |
| --- | --- | --- |
| No yielding | | 0.04; 0.63 |
| Each stall of 50 ms counts as a lease backlog, which yields about 1 s longer | 0, 1.2; 0, 0.8; 0, 0.8 | 11.6 |
| Yield for twice the stall | 0, 2.8 | 0.01 |
| Yield for the stall's square over 50 ms, at most 2 s | 2,973, 31 | 5.1 |
| Like a backlog, but only a stall of 200 ms begins it, and those of 50 ms prolong it | 0, 0.6; 0, 0.5 | 0.31 |

The fourth row shows that the margin is thin at 1.5 times the need. The last rule recovered 4 and 8 s after the trigger. A slow holder still gets more
questions than a healthy one, because a missed round makes all its watchers ask it.

## Which short stalls prolong an overload

Rare short stalls should end it ([bug 952](../bugs/fixed/bug-952-rare-stalls-prolong-yielding.md)). Each pair of figures is one run of the probe of bug 720, on a shared machine.

| A stall of 50 ms prolongs it | Starved servers: leases lost, unknown lookups (%) | Longest delay of a watch in bug 952 (s) |
| --- | --- | --- |
| Within a renewal interval of the overload (kept) | 0, 0.6; 0, 2.5; 0, 1.9; 0, 0.7 | 6.1 |
| Within a renewal interval of a stall of 200 ms | 0, 0.8 | Not measured; it yields for up to 4 s |
| Within four times its own duration of the overload (`d05e4244`, withdrawn) | **18,131, 56**; 0, 4.2; 0, 0.6; 0, 0.6; 0, 0.7 | 0.1 |

In the failed run, other work left the unlimited CPUs only 5 to 12% idle; the other runs had 20% or more. Its seed passed when it was repeated.

The first and the last rule then ran at the same time with four seeds, on CPUs that they swapped, each beside four busy loops on its unlimited CPUs. The first had 0, 0.6; 0, 0.6; 0, 0.6 and 0, 0.8.
The last had **176**, 2.4; 0, 0.6; **1,636**, 1.0 and 0, **17.9**. A lost lease is worse than a late watch, so the first stays for the questions to known holders,
which are all that these servers ask. The last applies to the search for a new holder.

## After the fixes of bugs 952 and 1062

`328fa89f` and `865dee53` ran alternately on an otherwise unused machine with 32 cores, with the same seeds. Each run had four fleets of 400 servers on 8 cores each. The first row is the
CPU time that the host withheld in that minute. The limit is a multiple of the need before the trigger, so a noisy host leaves less than that multiple.

| | `328fa89f` | `865dee53` |
| --- | --- | --- |
| CPU seconds withheld | 157; 119; 12; 8 | 42; 84; 352; 8 |
| Starved servers, two fleets: leases lost | 4,569 and 10,710; 0; 0; 0 | 0; 0; 8,722 and 7,718; 0 |
| Their unknown lookups (%) | 42 and 53; 9.2 and 9.2; 0.7 and 2.9; 0.7 and 0.7 | 0.9 and 0.6; 0.6 and 0.7; 43 and 41; 0.7 and 0.9 |
| Starved acceptors: leases lost | 199,957; 0; 51,933; 48,780 | 0; 0; 0; 0 |
| Their unknown lookups (%) | 95; 42; 75; 72 | 0.9; 0.6; 1.3; 0.7 |
| Fast failover at 0.7 times the need: frozen volume-seconds | 142,912; 140,608; 228; 1,177 | 537; 7,991; 99,856; 1,516 |
| Its leases lost | 9,870; 11,012; 0; 0 | 0; 2,305; 9,953; 508 |

Starved acceptors still collapsed at `328fa89f`, even on a quiet host, and no longer do. Starved servers collapse with either build in its noisiest run, so these runs show no cost of the fix of 952.
They do not rule out a small one with fast failover: in the quietest pair, only the new build lost leases.
