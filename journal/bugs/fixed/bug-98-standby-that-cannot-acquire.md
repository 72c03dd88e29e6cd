# Bug 98: handovers to a standby that could not acquire

**Found by** an independent tester (a model).

**Symptom.** `volease drain` and `Transfer` released leases to a standby whose application had hung, or which could not reach the
cell. They reported success, and the volumes had no primary.

**Cause.** Any claim answered the holder's question. The second engine had removed the two reported cases, because a suspended server
withdraws its waiters and the question goes through an acceptor. But the acknowledgement of one acceptor's push still counted as
confirmation, so a standby that reached only a minority confirmed, as did one whose minimum token would be refused.

**Fix.** The standby answers for each volume (`KindCanAcquire`), and only if it would propose once the record is free and a majority of
the cell has answered it since 100 ms and a round trip before the question.

**Tests.** `test/protocol/standby_confirmation_test.go`, and two mutants of S8. `TestTransferWaitsForLatePrepareOfTarget` expected a
transfer to a target that was cut off from all members but one. It now delays only that target's prepares, which are its subject.

**Cost** (by reasoning). A check takes up to three round trips instead of two, and about 15 more bytes per volume. A standby that is
asked sends heartbeats to its active members, and to the reserves only if those are late: a round to all members made 1,480 handovers of
`flapping-rack-fail-back` late. Its p99 is now about 0.95 s instead of 0.85 s. A refusal takes the 300 ms of a silent standby.

**Limit.** An agent learns that its client hangs only from the keep-alive timeout. Until then its standby confirms.
