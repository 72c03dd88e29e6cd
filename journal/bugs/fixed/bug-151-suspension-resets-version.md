# Bug 151: a suspension reset a lease's version

**Found by** an independent tester (a model), in the fix of [bug 80](bug-80-overtaken-transfer.md).

**Symptom.** A `Transfer` of a standby raised its version to 1, and a second one that named 1 was delayed. The standby was suspended and
resumed, won, and was back at version 1 after a `REASON_NO_STANDBY`. The delayed request then released the lease, and two servers were
primary for 6 s.

**Cause.** A suspension replaces the claim behind a lease ID, and the new claim began at version 0.

**Fix.** The new claim keeps the version. Nothing else replaces a claim under its ID, and a running request prevents a suspension, so
no request raises the version of a replaced claim. An ended ID is never granted again. A new ID, also after a restart of the agent, has
64 random bits.

**Tests.** `TestSuspensionKeepsVersion`, and `TestNoTransferReleasesLeaseInUse`, which now also begins with a standby, suspends it, and
requires that the version never falls.

**Cost.** None.
