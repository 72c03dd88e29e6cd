# Bug 124: the audit's workload `four-pods` failed in CI

- **Found by:** CI.
- **How it showed:** `TestPromisesHoldUnderFaults/four-pods` failed with seed 1. The output of that run is lost. At `27295ca` the workload failed the check "unknown share" beside the CPU-bound packages on 3 CPUs, and passed alone.
- **Cause:** Probably starvation: the Makefile ran the audit beside simulations, searches and mutant builds. `nice` did not protect it, because the audit has a session of its own and so its own scheduling group. Which check failed in CI is unknown.
- **Fix:** Every test target builds first, then runs the CPU-bound packages, and then those with real deadlines. The release is built once, before any workload starts. The workload, its limits and its seed are unchanged.
- **Test:** The workload itself.
- **Cost:** CI takes longer, because its stages no longer overlap.
