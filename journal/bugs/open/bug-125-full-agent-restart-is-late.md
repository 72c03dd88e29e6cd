# Bug 125: a full agent needs over 5 s for its grants on a slow CPU (open)

- **Found by:** CI, in `TestFullAgentRestarts`.
- **How it showed:** 200,000 grants took 5.2 to 8.6 s after SIGTERM against a limit of 5 s, and 15.9 s after SIGKILL against 15 s. The same code had taken 3.1 and 11 s. No lease expired.
- **Cause:** The work is bound by one core, with little margin. The old agent's event loop releases 200,000 leases, and then the new one's acquires them. At 3.1 s that is 8 us per operation; 5 s allow 12.5 us. On the same 9 virtual CPUs the SIGTERM case took 3.1 s while the other 23 were idle, and 4.2, 4.6, 5.1, 5.3 and 6.1 s while they were busy, so a host that is 1.6 times slower misses the limit. In the slowest run the release took 2.2 s and the acquisition 3.9 s, and the agent used more than one core throughout both. The profile is flat: no function of the product has over 3.3% of the samples.
- **Fix:** None. We looked for a wait, a timeout or work that grows faster than the lease count, and found none. What remains is to make each operation cheaper, for example by one entry that releases all leases of an agent that shuts down. That was not tried. [Bounded steps](../../decisions/bounded-steps.md) make no operation cheaper: on 4 CPUs of a loaded host, the SIGTERM case took 13.8, 14.8 and 11.7 s before them, and 16.3, 8.6 and 6.2 s afterwards.
- **Test:** `internal/frontend/agent/e2e`: `TestFullAgentRestarts`. Only its time limit is marked as failing intermittently; a lease that is not granted or that ends still fails it.
- **Cost:** None.
