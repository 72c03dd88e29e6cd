# Bug 1150: the controller never replaced an acceptor in a crash loop

- **Found by:** an independent tester (a model). `d0ca6e42` has it too.
- **How it showed:** An acceptor was killed 4 s after each start, so it never voted. With `--replace-after 20s`, it was still a member after 140 s.
- **Cause:** Each answer in its restart wait began the controller's count again.
- **Fix:** A restart wait counts as unresponsive. The exclusion itself still needs a missing answer, so an acceptor that has just returned stays. The tester's acceptor is now excluded, and not readmitted.
- **Tests:** `TestAcceptorInCrashLoopIsReplaced`, and `TestAcceptorInRestartWaitIsNotExcluded` for the second rule.
- **Cost:** The readmission of an excluded acceptor takes one restart wait longer.
