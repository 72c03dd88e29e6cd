# Bug 152: a drain dropped a suspended standby that had confirmed a handover

**Found by** an independent tester (a model), as a lead in the fix of [bug 99](bug-99-release-without-standby.md).

**Symptom.** A holder was drained, its standby confirmed, and the holder's client began to stop. The standby's server was drained too, and its
client needed over 0.2 s to reconnect, during that drain or just before it. The volume then had no primary until a `Resume`.

**Cause.** A suspension cancels the acquisition, which alone knew of the confirmation. A drain ended every suspended standby and resumed none.

**Fix.** A drain suspends no standby. The time of a confirmation outlasts a suspension, and until 15 s after it a drain lets the standby resume
and does not withdraw it. The library reports that time in a request's last event, because only its event loop orders a confirmation and a cancellation.

**Tests.** `TestReconnectionBetweenDrains` on real processes, and the tests of `internal/frontend/agent/drain_test.go`.

**Cost** (by reasoning). If the client of such a standby is really gone, the drain waits for its keep-alive timeout, at most 10 s. If the standby
wins meanwhile, the drain hands the lease to another standby, or keeps it for that time.
