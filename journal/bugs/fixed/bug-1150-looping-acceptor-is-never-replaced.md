# Bug 1150: the controller never replaced an acceptor in a crash loop

- **Found by:** an independent tester (a model). `d0ca6e42` has it too.
- **How it showed:** An acceptor was killed 4 s after each start, so it never voted. With `--replace-after 20s`, it was still a member after 140 s.
- **Cause:** Each answer in its restart wait began the controller's count again.
- **Fix:** A restart wait after a missing answer counts as down. The exclusion itself still needs a missing answer, so an acceptor that has just returned stays. The tester's acceptor is now excluded, and not readmitted.
- **A regression of the first fix:** A second tester put 5 of 12 acceptors into crash loops, and two were excluded, because the rule for outages counted only missing answers. Both rules now share `isDown`.
- **A remaining case:** `map apply` readmitted such an acceptor at its first answer, as a later tester showed. Commands now wait for the end of the restart wait too, unless a cell
  is declared lost: `cluster recover` would otherwise end without that spare.
- **Tests:** `TestAcceptorInCrashLoopIsReplaced`, `TestCrashLoopsOfManyAcceptorsReplaceNothing`, `TestExcludedAcceptorThatNeverVotesIsNotReadmitted`,
  `TestApplyReadmitsAcceptorOnlyAfterItsRestartWait`, `TestRecoveryReadmitsAcceptorInRestartWait` and `TestAnsweredProbeResetsCountUnlessAcceptorHasRestarted`.
- **Cost:** The readmission of an excluded acceptor takes one restart wait longer.
- **Limits:** An acceptor that votes between its crashes stays a member, and `VoleaseNodeRestarting` reports it. One that restarts without ever missing an answer is not down,
  so it does not count towards an outage. A third tester thus had two of five looping acceptors excluded.
