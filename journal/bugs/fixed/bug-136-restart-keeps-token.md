# Bug 136: a restarted daemon kept its predecessor's token

**Found by** an independent tester (a model), before the feature was released.

**Symptom.** A daemon was killed with a write still in its socket, and restarted with `restartTimeoutMs`. The kernel retransmitted the old
write after the new process had acknowledged a later one. It passed the replica's fence and replaced that write.

**Cause.** The agent gave the kept lease to the new process with the same token, even if `minTokens` named it. Nothing ordered the two processes' writes.

**Fix.** `restartTimeoutMs` is removed. A new token needs a new term, which is what the option avoided, and a daemon that passes its replica's
highest token could never have used it safely.

**Test.** `TestRestartedDaemonGetsHigherToken`.

**Cost.** A standby takes over when a sole writer restarts.
