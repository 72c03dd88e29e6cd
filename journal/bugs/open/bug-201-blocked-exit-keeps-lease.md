# Bug 201: a killed command that cannot exit keeps its lease (open)

**Found by** an independent tester (a model).

**Symptom.** The image of `qemu-nbd` was on a stalled FUSE file system. `--health-check` failed and the command was killed, but after 40 s the wrapper still renewed, and the standby had not run.

**Cause.** The process waits uninterruptibly for its request, and the wrapper holds the lease until every descendant has exited.

**Why it is open.** Ending the renewals would trade a frozen volume for lost data.

- A killed process still completes its current system call, its asynchronous I/O and the flush of its files, whenever the storage path recovers. No timeout bounds that.
  Such a write would replace one that the next primary has acknowledged. The documented `qemu-nbd` command line checks no token.
- A partition has the same risk ([Limits](../../../docs/guides/run.md#limits)), but only if the path to the acceptors and that to the storage both fail. Without renewals, a storage stall alone would suffice.
- The wrapper cannot exempt a process that only reads: `/proc` does not list all its pending requests.

The wrapper observes the same whether or not a write is pending, but may stop renewing in only one of those cases, so no rule is correct in both.
A fix needs storage that rejects the old holder's writes, which the wrapper cannot verify. The wait is now logged after 1 s, unless the log is on a network or FUSE file system.

**Test.** `TestUnhealthyCommandThatCannotExit`, marked as expected to fail.
