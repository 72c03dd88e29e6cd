# Bug 907: a failed write to a hole leaves the block unreadable

- **Found by:** a developer (a model), with an independent tester's random faults. `d0ca6e42` has it too.
- **How it shows:** The example's primary fails the first write of a block during a device error. The device works again, and the process restarts as the sole copy. Reads of that block return EIO, and each
  resynchronization stops there. No acknowledged write is lost. A remount, an overwrite of the block, or the return of a copy that was current ends it.
- **Cause:** ext4 on Linux 7.3, without the store: after a failed `O_DSYNC` write to a hole, the block keeps a delayed allocation. Buffered and direct reads fail, also after `fsync` and `POSIX_FADV_DONTNEED`. After a remount it reads as zeros.
- **Fix:** A read overwrites an unreadable block with zeros if `FIEMAP` states that it has no location, and its checksums accept zeros.
- **Rejected:** The checksums alone are no proof. `d0ca6e42` did not sync their commit, so a power loss left the same entries for an acknowledged write, which zeros would then replace.
- **Test:** `TestFailedWriteToHoleLeavesBlockReadable`, `TestUnreadableBlockWithDataIsNotZeroed` and `TestUnreadableHoleWithChecksumsIsNotZeroed` in the example's `datafile`. It was also reproduced on ext4 with a loop device.
- **Cost:** One `ioctl` for each unreadable block.
