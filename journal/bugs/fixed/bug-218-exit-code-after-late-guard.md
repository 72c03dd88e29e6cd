# Bug 218: `volease run` reported a lost lease as a failure of its guard

- **Found by:** a developer (a model), while looking for tests that fail by chance.
- **Symptom:** The wrapper is stopped, and the guard sends SIGTERM for the lost lease. If the guard then gets no CPU at the time of SIGKILL
  (about 40 ms suffice with a 3 s lease), its timer kills it. A wrapper that resumes in time to renew exited with 1 instead of 4.
  The command was stopped in time. Two cases of `TestDescendantsExitBeforeDeadline` depended on that delay.
- **Cause:** Without the guard's result, the wrapper inferred the reason from the lease's present deadline, which the renewal had moved.
- **Fix:** The guard stores the reason in the shared memory before it sends SIGTERM.
- **Test:** `TestLossOfLeaseIsReportedAfterDeathOfGuard`.
- **Cost:** None.
