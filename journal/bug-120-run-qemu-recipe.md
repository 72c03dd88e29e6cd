# Bug 120, `volease run`: the qemu-nbd recipe did not work as written

**Found by** an independent tester (a model).

**Symptom.** Lookups returned one name for both replicas. A VM could not reconnect after its earlier host had lost power.

**Cause.** The line for all replicas had `--name server-1`, and qemu-nbd admits one client by default, which was the dead connection.

**Fix.** The recipe uses the host name and `--shared=0`. For bug 55, it now requires shared storage, bypasses the page cache, and refers to generations for separate copies.

**Test.** `TestRunRecipe` runs the document's line.

**Cost.** The recipe needs QEMU 6.0 and storage with `O_DIRECT`.
