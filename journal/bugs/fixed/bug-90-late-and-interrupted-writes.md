# Bug 90: a late write replaced a newer one, and reads went back

**Found by** an independent tester (a model), in the released example. A second tester repeated both halves on its successor. There, a stopped connector's kernel
retransmitted a write after a partition.

**Cause.** Tokens order terms, not the writes of one term. The successor had sessions between the copies, but not between the VM host and the primary, nor in
`replica.Fence`. A new primary also answered reads before it had compared its data with the other copy's, and a read could see a write that was not yet mirrored.

**Fix.**

- Sessions moved into `Fence`, so no write passes on a token alone. The connector opens one for each NBD connection and after each unanswered write, and sends writes in order of arrival.
- One rule covers reads and writes: a term answers only if it has resynchronized the other copy and mirrored everything since, or else after it has become the sole copy.
  That also closes the moment between a failed write of a resynchronization and the end of its session.
- A read waits for the writes that were in progress when it ended.

Making reads wait for the resynchronization instead would have frozen a large volume for as long as it takes to compare it.

**Tests.** On real processes, in `examples/replicated-volume`: `TestDelayedWriteDoesNotReplaceNewerOne`, `TestNewConnectorFencesWriteOfEarlierOne` and
`TestReadDoesNotGoBackAfterInterruptedWrite`. `replica/term_test.go` has a test for each step, and `TestRemovingStepFailsTest` removes each.

**Cost,** by reasoning. The first request of a term usually advances the generation: two synchronous file writes and a round trip to the cell. The other copy is then stale
until it is resynchronized, and so is one that is down while the primary only serves reads. A takeover has one more round trip, for the session. A read can wait for one write, so for up to `PeerTimeout` when the other copy fails.
