# Bug 80: a late Transfer released a lease that was in use again

**Found by** an independent tester (a model).

**Symptom.** A client sent two `Transfer` requests. The later one was handled first and answered `REASON_NO_STANDBY`, so the client
wrote again. The earlier one then released the lease, and two servers were primary for up to 8 s. No fault was needed: a small request
overtakes a large one on one HTTP/2 connection.

**Cause.** The agent guessed the order in which requests were sent from connections and arrival times. Multiplexing, a listen backlog
and a proxy all falsify that guess.

**Fix.** A lease has a version, which every answer that lets the client resume raises. Only a `Transfer` that names the current
version releases at once, and such an answer waits for the outcome of all that began under an earlier version. A request without
versions names 0, so the first `Transfer` of a released client stays prompt. A later one only starts the stop that a drain uses, and
the lease goes to the named standby after `Release` or the last deadline. The error `aborted` is gone.

**The other methods.** `Release` is final for its lease ID, and `Drain` waits for `Release` or the last deadline, so neither depends on
order. `AnswerPeerQuestion` and `PublishGeneration` name their question and token.

**Tests.** `TestNoTransferReleasesLeaseInUse` (any order of requests, checks and responses), the other tests of
`internal/frontend/agent/transfer_test.go`, and those of `internal/frontend/agent/e2e/transfer_test.go` on real processes. The latter replace two subtests of `TestAgent` that expected `aborted`
and an immediate release by a repeated request.

**Cost** (by reasoning). For a client that sends no versions, a `Transfer` after a `REASON_NO_STANDBY` of the same lease ID takes a
`Release` call and a second standby check. If it omits that `Release`, the volume waits for the last deadline, at most 10 s.
