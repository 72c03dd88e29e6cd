# Bug 219: a paused guard could miss a broadcast SIGTERM

- **Found by:** a developer (a model): `TestBroadcastTerminationIsNotRepeatedAtOnce` failed in 1 of 36 runs with pauses of 20 to 200 ms.
- **Symptom:** The guard forwarded SIGTERM at once although it had received the service manager's broadcast, so the command got two.
- **Cause:** After a pause of 50 ms between the creation of the timer and the `select`, both cases were ready, and Go chose one at random.
- **Fix:** A broadcast or SIGCONT that is on offer takes precedence over its timeout.
- **Test:** `TestBroadcastIsSeenAfterItsTimeout`.
- **Cost:** None.
