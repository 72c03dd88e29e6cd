# Bug 536: a flood of calls can cost an agent with fast failover its leases (open)

- **Found by:** a benchmark of a healthy session beside a busy client (a model).
- **How it showed:** One client ran 10,000 concurrent lookups, on 4 cores that it shared with the agent and the acceptors. In one of two runs, another client's 500 leases ended with `REASON_EXPIRED`. An agent without `--failover-timeout` kept them in its one run.
- **Cause:** Not traced. The agent missed its beacons, 2.5 s into the load and shortly after a collection of 160 ms. That fits [bug 53](bug-53-saturated-scheduler.md): the event loop waits among runnable goroutines that allocate, and the agent starts one for each request.
- **Fix:** None. A limit on the requests that run at once, apart from those that name leases, is the next thing to try. [Two other causes](../../decisions/agent-sessions.md#a-busy-client) are fixed.
- **Test:** `internal/frontend/agent/e2e`: `BenchmarkSessionBesideBusyClient`, marked as failing in some runs. It saturates the CPUs, so CI does not run it.
- **Cost:** A failover that was not needed. Deadlines end before the suspension, so there is no second primary.
