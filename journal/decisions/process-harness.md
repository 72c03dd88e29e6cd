# Running the fleet as processes on one machine

## Problem

4,000 servers and 100 acceptors must run as real processes within 4 cores, with every fault of the scenario schema and
without root. One wake-up costs 75 to 150 us, so a harness that wakes each node ten times a second would use the whole
budget. All figures are from one VM with 32 vCPUs that other builds and simulations kept 50% to 90% busy, one run each
unless stated.

## How faults reach the nodes

| Option | Why not, or why |
| --- | --- |
| Network namespaces, netem, cgroups | Need root. Not built. |
| A proxy for all datagrams | Doubles the wake-ups. Not built. |
| A message per fault to each node | 4,000 wake-ups per rule, so a partition would start over tens of milliseconds, and a paused node cannot read one. Not built. |
| Shared memory that the filter reads per datagram | Chosen. Rules, clocks, the lookup catalog, holders and counters wake nobody. Only replica changes use the control socket. |

Datagrams that `hold` and `replay` store go through the launcher, because they must survive restarts of both ends. One-way
delays below 1 ms are skipped, since a timer per datagram is a second wake-up.

A primary's simulated writes happen at the grant, around the server's earliest deadline and after a pause. Checks at other
times pass whether or not `IsValid` is right, so they would cost wake-ups and show nothing. A test stops a paused host's
clock, and the harness reports both `no_overlap` and `stops_first`.

In a profile of the full fleet in steady state, the harness's own code was about a tenth of the nodes' CPU time, mostly
cache misses in recording watch observations and deadlines. I left it. With one lease per server, the same 4,100 processes
already use 1.7 cores, so most of the cost is wake-ups.

## Sharing the CPUs

This took five tries, because nodes that stand for separate machines compete for one scheduler.

| Try | Result |
| --- | --- |
| All nodes equal | `rack-failure.yaml` collapsed. Each acceptor got 0.15 core, like each of the 320 servers that waited for it. |
| Each acceptor in its own session, which autogroup scheduling weighs like all servers together | The small fleet passed. At full scale, a collapse starved the launcher, which shared the user's session: load 8,000 for ten minutes, and SIGINT had no effect. |
| Also the whole run in its own session, with servers at niceness +5 and VMs at +5, then +15 | SIGINT always ends the run. The full-scale rack failure lost 330 and 326 first grants. Single servers stalled for up to 2 s, probably behind an acceptor that had almost all the weight on its CPU. |
| One session; acceptors +0, servers +10, VMs +15 | No lease lost in the same scenario. But the acceptors starved again in the small fleet: draining a rack had a median handover of 1,602 ms, against 218 ms with the previous try. |
| One session; servers and VMs at +19 in a large fleet | Chosen; the VMs were [raised later](#unknown-lookups-in-a-mass-takeover). The same drain has a median of 138 ms. It does not rely on autogroup scheduling. A small fleet gets a smaller step, so that other work does not starve it. |

Wrong guesses:

- I first detected overload from the launcher's own timers. It never fired at load 7,500, because the scheduler serves a
  thread that mostly sleeps. The length of the run queue works.
- Pacing the warm-up whenever the machine had no idle core made it take 200 s next to niced background jobs. It now slows
  down at 6 runnable threads per core. Adding 2 million standbys at once collapsed the fleet, and it did not recover.
- A `no_overlap` violation under overload was the harness's: the process was descheduled between the engine's grant and
  the hook, so an already expired term was recorded inside its successor. Its start is now clamped to its deadline.

## Product faults that only real processes showed

| Fault | Fix | Gain by itself |
| --- | --- | --- |
| Each lookup of a dead holder retried on its own timer, one entry per datagram | Retries share a grid | `rack-failure.yaml`: unknown share 20% to 30%, then 11% |
| A saturated VM client sent up to 2,048 requests for every 64 datagrams that it read, so replies timed out, also after the storm | Waiting datagrams go first, for up to 20 ms | `retry-storm.yaml`: unknown share 60%, then 1.6%; normal load within 4 s of the storm's end, where it had not recovered after 16 s |
| A fresh acceptance completed a majority of aged ones, so a first grant had 0.2 s left | Aged acceptances are asked for again | `rolling-restart.yaml` had lost 21 leases that way |

## Unknown lookups in a mass takeover

The simulator gives 0.0004% unknown for a rolling restart, and real processes gave over 0.1%. The checker was made to print
each unknown answer that it counts, and later the engine to add the state of its lookup. Figures are single runs on a VM with 32
vCPUs that ran nothing else. Its host withheld 1 to 300 vCPU-seconds per run, which moves the share more than most changes do.
"Short restart" is `rolling-restart.yaml` cut to one rack and the fleet's restart (45 s), so its share is about 2.5 times the file's.

| Scenario | Share at `e64e665` | Unknown answers |
| --- | --- | --- |
| Short restart | 0.41%, 1.26% | 98% or more at the 8 VM processes, mostly in the 2 s in which 120,000 takeovers saturate the machine |
| `mass-expiry-8-candidates.yaml` | 1.5%, 1.9% | Servers' watches in the second of the takeover, mostly of terms that it did not touch |
| `retry-storm.yaml` | 0.026%, 0.058% | Calls inside the surge, during the takeover |

| Change | Gain |
| --- | --- |
| **Harness, not product.** A VM process stands for 600 VMs and has 20,000 watches, but had the CPU weight of one server. Together they now weigh as much as the servers (niceness +3). | Short restart on a very noisy host: 2.6% and 3.9% at +10, 0.57% and 1.1% at +3. On a quiet one, with the first congestion windows and the recovery from a stall: 0.13% and 0.14%. |
| That applies only with 4 CPUs per VM process. | At full scale, 100 raised VM processes starved the servers after a stall, and 256 to 1,965 leases were lost. |
| A locate that finds every congestion window full waits for room. It was dropped, and the lookups of a dead holder retry together, so the windows opened once per 160 ms. | In the unit test, 1,500 watches find their successor within 50 ms of each other instead of 160 ms or more. With 96 servers on 5 CPUs, 0.99% to 0.75%, which is within the noise. |

With these and the other changes of that day to relays, attempts and the transport, the whole `rolling-restart.yaml` gave 0.012% and
0.050%, and `mass-expiry-8-candidates.yaml` 0.059% and 0.40%. That build also had the diagnostic output. The runs on `c3eb7de`:

| vCPU-seconds withheld | Scenario | Unknown | Result |
| --- | --- | --- | --- |
| 7 in three runs | `steady`, `rack-failure`, 8 candidates | 0, 0, 0.10% | Passed |
| 965 in two runs | `retry-storm` | 8.3%; 0.012% outside the surge | **Failed**: 48 leases lost, 91 late grants, 3 late handovers |
| | 8 candidates | 0.30% | Passed |
| 1,491 in two runs | `rolling-restart` | Not captured | **Failed**: 34 leases lost, 3 late grants, 14 late handovers |
| | 8 candidates | 12.6% | **Failed**: 170 leases lost, 1 late grant, 6 late handovers |

The withheld CPU is the likely cause, but the failed runs were not repeated, and the raised VM weight may have added to the servers'
starvation. Just before them, with 34 vCPU-seconds withheld, `e64e665` passed `rolling-restart` with 0.14% unknown.

Tried and not kept:

| Option | Result |
| --- | --- |
| One lookup datagram per 7 acquisition datagrams instead of 63 | 96 servers on 5 CPUs: 1.35% against 0.75%. |
| No congestion windows | The same setup: 0.42% against 0.75%. They take an acceptor's CPU queue for a link's, but narrow links need them. |
| A follow window of at least 16 slots under overload | 8 candidates: 0.025% and 0.073%, against 0.059% and 0.40%. Most remaining unknown answers do wait in a reduced window. But a server of the full fleet has only about 31 slots, so this would nearly remove the control that ends a collapse, and it was not run there. |

What is left with 8 candidates: 290,000 standbys register with 240 new holders within a second, about 330,000 request datagrams
in the simulator. A server has only 5 such volumes per holder, so a grid of 100 ms would save about a fifth.

## Watch gaps in the audit

`test/audit` failed at times because a watch was silent for 2.52 to 2.68 s at a 1.2 s interval. My first guess, from reading, was
that a watch waits for its server's own attempt before its overdue timer starts. That was a bug (`33c508d`), but the next run failed
again. The record showed the cause: the watch had begun during a relay's round, so the report was no answer for it (R9), yet it
restarted the subscription's timeout. Such a term is now confirmed directly (`3d50945`).

The audit's limit on unknown watch answers fails when workloads share too few CPUs. With four copies of its two hardest rounds on 5 CPUs,
`e64e665` had 2,070 of 241,000, and the code after both fixes 1,048 and 1,066.

## Figures that got worse between `f4ac300` and `eac10a4`

These were not measured alternately, and their cause is not traced. The congestion windows of lookups are a suspect, since they take a CPU's queue for a link's.

| Run | Before | After |
| --- | --- | --- |
| `rack-failure --full-scale`, processes: lag p99 | 238-257 ms | 245-331 ms |
| The same: unknown | 0.004-0.006% | 0.03-0.22% |
| 8 candidates, processes: unknown | 0.06-0.15%; 1.5-1.9% at `e64e665` | 0.10-2.6% |
| `rolling-restart --full-scale`, simulator: unknown | 0.004% | 0.057% |

## Comparing changes on a saturated machine

The full fleet's lag p99 seemed to have risen since `e64e665`, but that commit was no better when it was run again. The takeover saturates 32 cores,
and the result follows how much CPU the host withholds. `BenchmarkSharedCores` therefore simulates nodes that wait for a few shared cores, which is deterministic.
One cause of the tail is that a server takes its own scheduling delay for a queue on the link. Subtracting the lateness of its timers is not built.
