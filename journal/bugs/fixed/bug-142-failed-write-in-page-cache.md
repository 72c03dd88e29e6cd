# Bug 142: one failed disk write lost an acknowledged write on both copies

- **Found by:** an independent tester (a model), while trying to break the fixes of bugs 90 and 126.
- **How it showed:** A thin device under one copy of the example failed one write, which the other copy acknowledged alone. After the resynchronization, a reboot and a failover, both copies had the old data.
- **Cause:** Linux keeps the data of a failed write in clean pages. The resynchronization compared those, and skipped the extent.
- **Fix:** The example drops its page cache after a failed write and at its start. The contract of `Resynchronize` says so.
- **Test:** `TestFailedWriteLeavesNothingInThePageCache`.
- **Cost:** A copy starts with a cold cache.
