# Bug 396: the agent exceeded its 13 s after SIGTERM

- **Found by:** an independent tester (a model), as a regression of the fix of [bug 350](bug-350-close-drops-releases.md).
- **How it showed:** The agent exited after 13.7 s without a majority, and after 17 s with 20,000 leases on 1 Mbit/s. `volease run` took 4 s instead of 2 s.
- **Cause:** `Close` started a new timeout for releases that had already timed out, and had no bound while releases completed.
- **Fix:** Its 2 s count from the last start or completion of a release. The agent calls `CloseContext`, with a context that ends 12 s after the signal.
- **Test:** `TestCloseDoesNotRepeatReleaseTimeout` and `TestCloseContextEndsWaitForReleases`.
  On real processes the three cases took 11.0, 12.0 and 2.1 s, in one run each.
- **Cost:** One more exported method. By reasoning, a lease whose release has not reached a majority by then moves at its expiry.
