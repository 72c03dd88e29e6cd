# Bug 119: the audit passed histories that broke promises

- **Found by:** an independent tester (a model).
- **How it showed:** `test/audit` passed an answer that named a wrapper that never ran, any exit code 4, a releaser that won again, a 4.9 s handover, a hung standby, and a watched volume that was never reported. CI left out its gRPC and mixed-version workloads, and tests could skip under `CI=true`.
- **Cause:** The audit knew a process, a wrapper and a watch only from their own events, so silence looked like absence. Its exemption for an interrupted rival had no time limit.
- **Fix:** The test process records when each client and wrapper ran, and clients record what they watch. The exemption ends 2.3 s after the fault, or 1 s after the keep-alive timeout if an agent's client died: the first stricter run failed on such a term, which only lookups had seen. Every workload always runs. A test that the host cannot run calls `testenv.SkipUnlessCI`. The clients no longer draw random numbers in map order.
- **Test:** `TestEveryCheckCanFail` has a bad history for each gap.
- **Cost:** The audit needs about 3 more CPUs.
