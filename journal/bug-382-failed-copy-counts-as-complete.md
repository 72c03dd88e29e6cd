# Bug 382: `map apply` treats a failed copy of vacancies as complete (open)

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** At 2 Mbit/s with 500 volumes without a primary, `map apply` replaced all five acceptors. The retired ones became unreachable 1 s after `publish`, for 15 or 25 s.
  The command succeeded, and `status` reported `ok` with 0 volumes, in 3 of 3 runs. A partition of 5 s kept the count.
- **Cause:** One failed page ends a source's download. Without a complete source, `recordCopy` forgets the old members, so the retry reads the new members' empty logs. Nothing waits for a retry.
- **Considered, but not implemented or run:** Retrying the old members, and waiting for that. An acceptor cannot distinguish a partition from members that are off for good.
  It would then never set `copiedVersion`, which stops its comparisons and repairs of logs, and `map apply` and `ok-to-stop` would keep failing. A retry limit only moves the threshold.
  A fix needs the statement of `--off` at the acceptors, or a copy that the command makes itself.
- **Test:** `internal/acceptornode`: `TestFailedCopyKeepsRetiredSources`, marked as expected to fail.
