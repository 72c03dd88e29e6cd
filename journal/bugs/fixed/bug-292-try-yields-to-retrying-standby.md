# Bug 292: the last holder's `TryAcquire` got no grant for 11 s while nobody held the volume

- **Found by:** an independent tester (a model), as a regression of the second fix of [bug 246](../open/bug-246-abandoned-lease-returns.md).
- **How it showed:** A standby reached only a minority, and repeated `Acquire` with a timeout of 1 or 2 s. The last holder polled
  `TryAcquire`, and won after 9.3 to 11.4 s. P4 allows 5 s.
- **Cause:** `mustYield` counted its 3 s from `freeAt`, which each new first waiter resets. A lone standby's retry also dropped the
  last term, which hid that until tries began to report the term.
- **Fix:** A vacancy has `tryYieldUntil`, which is set once per term. For a term that a member knows only from its holder's report,
  the 3 s count from the expiry of the record or the end of the restart wait, so a repeated report gives the same deadline.
- **Test:** `TestTryOfLastHolderWinsAgainstRetryingStandbys`. On real processes the try wins 1.3 to 1.4 s after a release, and 3.3 s after a restart wait.
- **Cost:** By reasoning: 8 bytes per vacancy. A standby that registers late does not get 3 s of its own, and a running member that
  missed the whole term does not refuse the try.
