# Bug 170: `ConfirmStandby` found no standby under 8% loss

- **Found by:** `test/audit`, workload `one-pod`, seed 1.
- **How it showed:** 1 of 13,901 calls returned `ErrNoStandby` with two registered standbys, when a mass takeover began in the round with
  8% loss. In the simulator, with one standby, 5 to 7 of 10,000 calls failed, with and without a mass change.
- **Cause:** A check has 300 ms and a loss timeout takes 200 ms, so it survives a second loss only through early repeats (N6). It had none in
  two cases. The heartbeats of bug 98's fix are optional work: a round trip fails with 1 - 0.92² = 15%, three of five with 2.8%, and the next
  heartbeat waited for the timeout. And during a mass change no part of a check was repeated: a path of four datagrams fails with 28%, and
  the paths that begin after 100 ms get no second transmission, so all five fail with 0.28⁵ = 0.2%.
- **Fix:** A standby whose heartbeats are late sends `KindCheckVote` (bug 162), which is repeated like a step. Confirmations, and all parts of a check
  that has been extended to all members, are repeated during a mass change too, unless the node has a backlog. A path then has five slots of 40 ms,
  and fails with about C(8,5) × 0.08⁵ = 0.02%. The rest is a datagram that waits behind an unrelated lost one, at all five members.
- **Test:** `TestStandbyConfirmsDespiteLoss`: 43 of 60,000 calls fail without the fix. With it, none of 800,000 did in a longer run.
- **Cost:** The p99 of the handovers of `flapping-rack-fail-back` is 937 ms instead of 913 ms (one simulated run each). Repeating all checks gave 980 ms.
