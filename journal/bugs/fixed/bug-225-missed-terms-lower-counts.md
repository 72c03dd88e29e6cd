# Bug 225: `status` counts too few volumes without a primary after members missed whole terms

- **Found by:** a developer (a model).
- **How it showed:** Three of five acceptors were cut off one at a time. In each partition, a server acquired 10 volumes and failed. `status` said "degraded" and named the server, but counted 25 of 30; before the fix of [bug 207](../fixed/bug-207-status-counts-minority-expirations.md), 22.
  An independent tester (a model) saw 9,991 of 10,000 without a partition: agents were killed right after mass grants, and a rolling restart followed.
- **Cause:** A member has no entry for a term that it never saw, and `status` takes the third highest count. The count stays above 0 while the majority that saw a term answers.
- **Fix:** A member repairs its log with the paced copy that follows a restart.
  - A check's request for a digest starts a repair pass at the receiver, so a member with an empty log takes part. A pass compares the cell's digests after 10 s.
  - A download follows if a majority has other vacancies, and the differences between the digests are the same in two passes. A difference that persists is downloaded again after 8 and 64 passes.
  - It imports only a term that a majority of the cell reports with the same token, so a copy creates no majority, and may count as evidence.
    It omits each volume that it has seen released since 10 s before the download.
- **Real processes,** one run each: three partitions with 10 volumes each gave 23 of 30 before, and 30 after, 23 s after the last failure. An independent tester (a model) measured 30 to 40 s.
- **Tests:** `test/protocol`: `TestTermsThatDifferentMembersMissedAreAllCounted`, which now includes two repair passes, and `census_repair_test.go`. `internal/node/acceptornode`: `TestMembersCopyMissedVacanciesWithoutRestart`.
- **Cost:** While a cell has checks, one more exchange of digests per peer every 11 s. A repair downloads all vacancies of the cell. Both use the pacer of [bug 226](../fixed/bug-226-expiry-checks-fill-narrow-links.md), so they slow the checks on a narrow link.
  At 1 Mbit/s, a repair of 1,000 volumes ended after about 65 s. The member's ingress was 65 kbit/s instead of 30, and 155 instead of 54 in the highest second. A server on that link lost none of its 100 leases of 1 s (one run each).
- **Still open:**
  - The count of expirations stays too low for a volume that has a primary again before the repair. Members free those keys after 5 minutes and keep only counts, so a later copy could count a term twice.
    `TestMissedExpirationsWithSuccessorAreAllCounted` is marked as expected to fail.
  - The repair did not fix a rolling restart within seconds of the expiry, because no majority has those entries: [bug 261](../fixed/bug-261-restart-before-first-expiry-check.md).

**Fix:** The expiry log is deleted. Acceptors keep no history of leases, so there is none to copy, compare or lose. The [inventory](../../decisions/inventory.md) replaces it, and `TestTermsThatDifferentMembersMissedAreAllListed` covers this fault.
