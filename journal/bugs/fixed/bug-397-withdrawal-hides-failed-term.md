# Bug 397: a withdrawal hides a failed term

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it in the deterministic harness, but has not tried real processes.
- **How it shows:** A server releases a failed term, waits for the volume again, and withdraws before the release has reached a majority. No acceptor then counts an expiry or a volume without a primary.
- **Cause:** A volume has one release. A withdrawal, by cancellation or `Close`, replaces its counter, flags and target. By reading, that also loses a transfer's target and `ExpectSuccessor`.
- **Tried:** The withdrawal kept `FlagExpired`. All members then counted the vacancy, but up to two of five missed the expiry.
  It was rejected because they log the prepare's counter as the term's token: by reasoning, a successor with a lower token would not end that vacancy.
- **Not tried:** Sending the withdrawal as a second release, after the first has a majority.
- **Test:** `test/protocol`: `TestWithdrawalKeepsFailureOfUnacknowledgedRelease`, marked as expected to fail.

**Fix:** A withdrawal keeps the flags of a release that no majority has yet. Volumes without a primary come from the [inventory](../../decisions/inventory.md).
