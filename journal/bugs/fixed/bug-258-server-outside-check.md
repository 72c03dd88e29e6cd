# Bug 258: a change completes onto members that a server cannot reach

- **Found by:** an independent tester (a model).
- **How it showed:** A supervised `volease run` or an agent without a path to the joining members restarted during a check. `map apply` exited with 0, and the volumes had no primary.
- **Cause:** After the fix of bug 233, a check knew only the processes of its first censuses, and ignored their successors.
- **Fix:** A check waits per server name, and its timeout is per process (C2). It includes the servers of the run's earlier checks, waits a lease duration for a successor, and follows three sets of processes.
- **Test:** `internal/membership/reconfig`: `TestRestartedServerStaysInProbe`, `TestServerOfEarlierCheckStaysInCheckAtConfirm`.
- **Cost:** By the rule, not measured: a server that stops during a change delays it by a lease duration more. One whose processes keep ending unconfirmed delays each check by at most three timeouts and three leases.
- **Open until the final fix:** The last check misses a server
  - that has no process for a lease duration, or whose processes end before the timeout three times;
  - whose path fails after its last confirmation;
  - that needs no lease at the start of the check and is in no earlier one. A resumed command does not know the checks of the previous run;
  - that has one confirmed process, while its stranded one is between two runs.

  `TestChangeIsNotCompletedForServerOutsideCheck` shows the downtime, the crash loop and the late failure, and is expected to fail.

## Final fix

No check can cover a later failure or a client that is not running, so a change may still complete. Instead, every client keeps probing the members that it uses, and `status`, a metric and an alert
report it; see [the decision](../../decisions/path-reports.md). The marked test demanded the guarantee, and is replaced by `TestClientsThatCannotReachMemberAreReported`.
