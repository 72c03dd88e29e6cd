# Bug 233: a periodic `volease run --try` aborted every change

- **Found by:** an independent tester (a model).
- **How it showed:** `map apply`, also with `--force`, aborted after 15 s and named a server that had no fault.
- **Cause:** The census had one version per server name, and counted every process that was heard. Each job exited before it confirmed the probe version, and successive jobs added up to the timeout.
- **Fix:** The census lists processes. One counts only if it holds or awaits a lease, or has lost one by expiry within a session timeout, which lets `confirm` end a freeze.
  The first censuses of a check fix the set of processes, which then only shrinks.
- **Test:** `internal/membership/reconfig`: `TestProcessesThatOnlyTryDoNotStopChange`, `TestSuccessiveProcessesDoNotStopChange`, `TestChangeIsAbortedForHolderThatLostLeaseInJointVersion`.
- **Cost:** A census has one more entry per process. A process that first needs a lease during a check is left to the next of the three checks. A stranded server whose processes all end
  before the timeout stops no change. [Bug 258](bug-258-server-outside-check.md) changed this rule.
