# Bug 227: restarts outrun the paced copy of the expiry log

- **Found by:** an independent tester (a model).
- **How it showed:** With 20 acceptors on loopback, `status` said `ok` and counted 0 of 2,000 volumes without a primary after `map apply` had replaced all acceptors. Stopping the old ones, or restarting by rack, lost up to 15% of the count for good.
- **Cause:** The pacer of [bug 226](../fixed/bug-226-expiry-checks-fill-narrow-links.md) treated only an exchange of at least 8 KiB as fast. The last or only page of each peer is smaller, so up to 5 s followed it, for each of 16 peers.
  Neither `ok-to-stop` nor `map apply` waits for a copy.
- **Fix:** The pause after a peer's last page protects only the local link, so it follows the best bandwidth that the copy has measured.
  Pages with entries are padded to 8 KiB until one has shown a fast link, or three are measured. With only one measurement, busy CPUs still delayed a copy by 18 s.
- **Real processes,** one run each: the count was complete in every sample, for `map apply` with 500, 2,000 and 6,000 volumes and for a restart by rack with 2,000. The cases of bug 226 lost no lease, and their copy still took 88 s.
- **Tests:** `internal/node/acceptornode`: `TestLastPagesArePacedByMeasuredBandwidth` and `TestPagesWithBatchesArePaddedUntilMeasured`.
- **Cost:** At 1 Mbit/s with five acceptors, a copy of 50 volumes took 6 s instead of 4 s (one run each). By calculation, the padding adds up to 15 s there with 16 peers.
- **Second fix:** Nothing waited for a copy, so narrow links and busy CPUs still lost the count. An acceptor now reports that it is copying.
  If it has downloaded vacancies, or a census shows some in its cells, a survey counts it as `refilling`. `ok-to-stop` then does not rely on it, `status` reports `degraded`, and `map apply` waits before it calls the old members safe to stop.
  - Real processes with 1,000 volumes at 2 Mbit/s, one run each: `map apply` took 8 s and left `ok` with 0 before, and 72 s with 1,000 after.
    During a paced restart, the count fell to 0 before and stayed at 1,000 in all samples after; `ok-to-stop` took 25 s instead of 5 s.
  - Tests: `internal/node/control`: `TestStopWaitsOnlyForCopyOfVacancies`. `internal/node/acceptornode`: `TestOperatorWaitsForPacedCopy`.
  - Cost: one survey at the end of `map apply`. While there are vacancies, rollouts run at the rate of the copies, and a peer that drops packets adds up to 30 s to each.
    `map apply` fails if the copies exceed its timeout, and can be repeated.
    `map apply --off --force` with three silent hosts takes 25 s instead of 17 s, because the copies wait 2.5 s for each of them. The leases return no later.
- **Still open:** Restarts without `ok-to-stop` can lose the whole count. `TestRollingRestartDuringPacedCopiesKeepsCount`, which follows `/readyz`, is marked as expected to fail.
  The logs are only in memory, so the acceptors then have the same state as after restarts of a healthy cluster. `status` states that its count omits such volumes.
  A fix needs a log on disk. A wait in `/readyz` was not tried: it has no census, so it would also delay each start without vacancies.

**Fix:** The expiry log is deleted. Acceptors keep no history of leases, so there is none to copy, compare or lose. The [inventory](../../decisions/inventory.md) replaces it, and `TestTermsOfBareMajorityAreListedAfterItsRestart` covers this fault.
