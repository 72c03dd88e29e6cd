# Bug 125: a full agent needs over 5 s for its grants on a slow CPU (open)

- **Found by:** CI, in `TestFullAgentRestarts`.
- **How it showed:** 200,000 grants took 5.2 to 8.6 s after SIGTERM against a limit of 5 s, and 15.9 s after SIGKILL against 15 s. The same code had taken 3.1 and 11 s. No lease expired.
- **Cause:** The work is bound by one core, with little margin. The old agent's event loop releases 200,000 leases, and then the new one's acquires them. At 3.1 s that is 8 us per operation; 5 s allow 12.5 us. On the same 9 virtual CPUs the SIGTERM case took 3.1 s while the other 23 were idle, and 4.2, 4.6, 5.1, 5.3 and 6.1 s while they were busy, so a host that is 1.6 times slower misses the limit. In the slowest run the release took 2.2 s and the acquisition 3.9 s, and the agent used more than one core throughout both. The profile is flat: no function of the product has over 3.3% of the samples.
- **Fix:** None. We looked for a wait, a timeout or work that grows faster than the lease count, and found none. What remains is to make each operation cheaper, for example by one entry that releases all leases of an agent that shuts down. That was not tried. [Bounded steps](../../decisions/bounded-steps.md) make no operation cheaper: on 4 CPUs of a loaded host, the SIGTERM case took 13.8, 14.8 and 11.7 s before them, and 16.3, 8.6 and 6.2 s afterwards.
- **Test:** `internal/frontend/agent/e2e`: `TestFullAgentRestarts`. Only its time limit is marked as failing intermittently; a lease that is not granted or that ends still fails it.
- **Cost:** None.

## An attempt

A developer (a model) profiled the SIGTERM case with `perf`, on 4 CPUs of a host with a load average of about 60. It took 10.4 s: 3.6 s until the old agent's exit, and 6.8 s for the grants.
The CPU use of the event loop and the acceptors was level throughout the grants, and no lease ended, so this is no collapse. The CPUs were idle for 28% of the time.

| Part | CPU time | Largest share |
| --- | --- | --- |
| Five acceptors | 10.7 s | Cache misses in the record table |
| The agents' event loops, which were busy for 60 to 85% of the time | 6.6 s | `sendmmsg`, 0.9 s |
| `KeepAlive`; `Acquire`; `Release`; `Close` | 2.8; 1.5; 0.9; 0.8 s | Map accesses and encoding |
| The agents' garbage collection | 2.3 s | |
| The sweeps of the claims | 1.6 s | One cache miss per claim |
| Recording the outcomes | 0.9 s | |

Four prototypes then ran alternately with the unchanged agent. None was adopted: the host's variation exceeds their gains, and none came near 5 s.

| Variant | Seconds from SIGTERM to the last grant |
| --- | --- |
| Unchanged | 8.6, 9.3, 8.4 |
| `Lease.Release` submits no second task after `StartRelease`, which saves 400,000 tasks | 12.2, 8.2, 7.8 |
| 4,096 concurrent attempts per cell instead of 512 | 10.1, 9.4, 8.1 |
| One sweep per second instead of up to ten, which would delay timeouts | 17.9, 9.9, 7.4 |
| `GOGC=400`, which lets the heap grow to five times the live data instead of twice | 14.3, 7.3, 7.3 |

An entry that releases all leases could save at most the 3 s before the exit, because the first acquisition alone took 4.4 to 6.4 s in the unchanged runs.
CI now [runs the test alone](../../decisions/ci-resources.md).
