# Bug 94: `map apply` and `map abort` succeeded without reaching an acceptor

- **Found by:** an independent tester (a model).
- **How it showed:** The admin host lost its network at `publish`. The command called the old members safe to stop, and every lease ended with them.
- **Cause:** `publish` was one pass, whose result did not affect the exit code.
- **Fix:** It repeats until a majority of each changed cell has stored the version. The map lists its retired acceptors, so that a
  second run confirms, pushes to and names the same ones.
- **Test:** `internal/membership/reconfig`: `TestFinalVersionNeedsConfirmation`. `test/runbooks`: `TestCommandInterruptedAtEachStepAndResumedOnSecondHost`.
- **Cost:** The commands wait, up to `--timeout`, where they used to return.
