# Bug 53: CPU-bound goroutines starved the client

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** With 32 to 64 CPU-bound goroutines per processor, a client won few leases or none, and lost those of 1 s.
- **Cause:** The event loop waited in the runtime's global run queue, behind every other goroutine.
- **Fix:** Workers that a runtime timer wakes run a starved loop; see [saturated-scheduler.md](../../decisions/saturated-scheduler.md).
- **Test:** `TestLeaseIsWonAndKeptAmongCPUBoundGoroutines`.
- **Cost:** A wake-up of a client with short leases takes about twice the CPU time.

## Still open: goroutines that allocate, with 1 s leases

The test's `allocating` case marks it: 64 such goroutines on each of 2 processors ended the lease in 1 of 3 runs. The runtime preempts a worker in
mid-iteration and puts it into the global queue, and a goroutine cannot refuse that. The entry above has the options that were tried.
Leases of 10 s, and the agent, are not affected.

Without allocation, the same happened to the check that starts the workers in 2 of 3,043 starts of such a load.
