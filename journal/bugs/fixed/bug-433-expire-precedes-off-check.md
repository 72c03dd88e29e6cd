# Bug 433: the step `expire` starts before `--off` is checked

- **Found by:** an independent tester (a model), who tested the fixes of bugs 368 and 415 to 418.
- **How it showed:** After the restore of [bug 368](bug-368-lost-version-with-new-home.md), `--off` names the pod's first acceptors while they still run. Only the admin host reaches them on TCP, and they stop 9 s later.
  `map apply` exited with 0 after 10.4 s, and 20 of 20 volumes had two primaries, in 2 of 2 runs on real processes. There was no overlap if they stopped before the command.
  The operator's statement is false at first, which is outside the safety assumptions. But unlike in [bug 65](bug-65-restored-state-and-false-off.md), the command can reach those acceptors,
  and C3 promises a refusal then. The fix of [bug 415](bug-415-off-adds-home-without-wait.md) is incomplete, but this is no regression: `427732d` gives two primaries even without `--off`.
- **Cause:** `waitForLostHomeLeases` slept before the first pass over the acceptors, so the restart wait did not start at an instant at which they were silent.
- **Fix:** One `syncAcceptors` pass precedes the sleep, as in the barrier. It refuses an acceptor in `--off` that answers.
- **Test:** `internal/membership/reconfig`: `TestOffIsRefusedForAnnouncedAcceptorsThatStillAnswer`.
- **Cost:** By reasoning, one more pass, which lasts a call timeout if the hosts are silent.
