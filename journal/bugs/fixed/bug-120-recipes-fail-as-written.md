# Bug 120: the qemu-nbd recipe and the example did not work as written

**Found by** an independent tester (a model).

## The qemu-nbd recipe

**Symptom.** Lookups returned one name for both replicas. A VM could not reconnect after its earlier host had lost power.

**Cause.** The line for all replicas had `--name server-1`, and qemu-nbd admits one client by default, which was the dead connection.

**Fix.** The recipe uses the host name and `--shared=0`. For bug 55, it now requires shared storage, bypasses the page cache, and refers to generations for separate copies.

**Test.** `TestRunRecipe` runs the document's line.

**Cost.** The recipe needs QEMU 6.0 and storage with `O_DIRECT`.

## The example

**Symptom.** With the secondary unreachable and a client that repeated a write, one read took far longer than 5 s.

**Cause.** Reads shared a lock with writes, and each queued write held it for a timeout.

**Fix.** The example that replaced it continues alone after one timeout. Its reads take no lock, and wait only for the write in progress.

**Test.** `TestReadsContinueWhileWritesAreRepeatedWithoutSecondary`, on real processes.

**Cost.** None.
