# Bug 536: a flood of calls can pause the leases of an agent with fast failover (open)

- **Found by:** a benchmark of a healthy session beside a busy client (a model).
- **How it showed:** One client ran 10,000 concurrent lookups, on 4 cores that it shared with the agent and the acceptors. In one of two runs, another client's 500 leases ended with `REASON_EXPIRED`. An agent without `--failover-timeout` kept them in its one run.
- **Cause:** The agent starts a goroutine for each request. Up to 3,100 were runnable, and one pass through the run queue took up to 245 ms. The event loop waits there, and a `Heartbeat` several times.
- **Fix so far:** An `admissionQueue` admits 16 calls per round of the run queue, with a separate queue for the calls that concern leases and none for `Heartbeat`. The longest pass of a run fell from 245 ms to 73-117 ms. A long pass through the run queue prolongs the sessions' timeouts, as a late sweep does ([bug 1060](../fixed/bug-1060-overload-postpones-session-timeout.md)). Without such a rule, one run lost its leases by a session timeout.

  | 10,000 concurrent lookups, on a loaded host | Runs | Leases ended | Leases paused, without an end |
  | --- | --- | --- | --- |
  | Before | 5 | 1 | 4 |
  | With the fix of [bug 721](../fixed/bug-721-unreported-owner-stays-suspended.md) | 7 | 0 | 7 |
  | Also with admission after the request was decoded | 4 | 0 | 4 |
  | With admission before it is read | 6 | 0 | 3 |

- **What remains:** The session's deadline still passes in some runs, also with 64 callers of 20,000 lookups each. The HTTP/2 server starts a goroutine per stream before any handler runs, and a collection delayed timers by up to 120 ms.
- **Rejected prototype:** A connection yielded the processor before every eighth read. These runs alternated on 3 cores, with 64 connections, and no lease ended.

  | Load | Runs with a pause: unchanged; paced | Median calls a second |
  | --- | --- | --- |
  | 10,000 concurrent lookups | 8 of 8; 1 of 8 | 7,900; 6,800 |
  | 64 callers of 20,000 lookups | 2 of 3; 3 of 3 | 215; 174 |

  It helps only against small calls, and costs 13 to 19% of the throughput. It might be part of a fix that also bounds the large calls in progress.
- **Test:** `TestFloodWaitsForAdmissionAndDelaysNoLeaseCall`. `BenchmarkSessionBesideBusyClient` fails if a lease ends, and marks a pause as failing in some runs. It saturates the CPUs, so CI does not run it.
- **Cost:** One pass through the run queue per call.
