# Bug 120: the example's repeated writes starved its reads

**Found by** an independent tester (a model). With the secondary unreachable and a client that repeated a write, one read took far longer than 5 s.

**Cause.** Reads shared a lock with writes, and each queued write held it for a timeout.

**Fix.** The example that replaced it continues alone after one timeout. Its reads take no lock, and wait only for the write in progress.

**Test.** `TestReadsContinueWhileWritesAreRepeatedWithoutSecondary`, on real processes.

**Cost.** None.
