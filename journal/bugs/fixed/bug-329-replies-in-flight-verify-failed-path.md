# Bug 329: replies in flight verify a path that has failed just before `ok-to-stop`

- **Found by:** a developer (a model), by reasoning about bug 303, and then in the simulator. It has not been shown on real processes.
- **How it showed:** With renewals every 100 ms and replies that take 200 ms, a member's replies were dropped from 1 ms before the command's start.
  After the command's delay, the census had evidence from after that start in 1 of 30 seeds. It had none if the failure was a round trip old,
  or with the default renewal interval (180 runs with delays of 1 to 900 ms). The holder did not pause in these runs.
- **Cause:** Any reply from the renewal port clears the server's timeout, so a reply to an earlier request verifies a later one. The evidence's age also has no margin for clock drift.
- **Fix:** None has been tried. The command could require evidence from `timing.MaxRoundTrip` plus the drift after its start, and would take that much longer.
- **Test:** `internal/membership/reconfig`: `TestRepliesInFlightDoNotVerifyFailedPath`, marked as expected to fail.
- **Cost:** None.

## Final fix

`ok-to-stop` requires evidence from `timing.MaxRoundTrip` plus the drift after its start, which costs up to 1.2 s. It prints the times of its observations, and that a later failure is not covered.
Test: `TestRepliesInFlightDoNotVerifyFailedPath`, now in `test/protocol`.
