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
| One session; servers and VMs at +19 in a large fleet | Chosen. The same drain has a median of 138 ms. It does not rely on autogroup scheduling. A small fleet gets a smaller step, so that other work does not starve it. |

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
