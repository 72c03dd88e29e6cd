# Bug 382: `map apply` treats a failed copy of vacancies as complete

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** At 2 Mbit/s with 500 volumes without a primary, `map apply` replaced all five acceptors. The retired ones became unreachable 1 s after `publish`, for 15 or 25 s.
  The command succeeded, and `status` reported `ok` with 0 volumes, in 3 of 3 runs. A partition of 5 s kept the count.
- **Cause:** One failed page ends a source's download. Without a complete source, `recordCopy` forgets the old members, so the retry reads the new members' empty logs. Nothing waits for a retry.
- **Tried,** one run each: The acceptor retried the old members without a limit, and kept `IsCopyingLogs` set. The count returned after a partition of 15 s, because the old members still ran.
  But the command still called them safe to stop during that partition, and during a permanent one: a failed copy leaves no vacancy that a survey could wait for.
  The change was dropped. By reasoning, if the old members stay off, the acceptor never sets `copiedVersion`, which stops its comparisons and repairs of logs. A retry limit only moves the threshold.
  A fix needs the statement of `--off` at the acceptors, or a copy that the command makes itself.
- **Test:** `internal/node/acceptornode`: `TestFailedCopyKeepsRetiredSources`, marked as expected to fail.
- **Variant,** found by an independent tester (a model) on real processes: With 600 volumes and 3 s leases, three of the five new members were partitioned for 15 s, from 3 s after `publish`. The old members stayed reachable.
  The command waited for the three ([bug 411](../fixed/bug-411-unanswered-status-ends-vacancy-wait.md)), but they returned without a pending copy. It succeeded, and `status` reported `ok` with 0 volumes, in 3 of 3 runs, and in one before that fix.
  The count stayed at 600 without a fault, with a partition of 5 s or of two members, and with a pause of 15 s (one run each). By reading, the cause and the test are the same.

**Fix:** The expiry log is deleted. Acceptors keep no history of leases, so there is none to copy, compare or lose. The [inventory](../../decisions/inventory.md) replaces it, and `TestVolumesWithoutPrimaryAreReportedAfterReplacement` covers this fault.
