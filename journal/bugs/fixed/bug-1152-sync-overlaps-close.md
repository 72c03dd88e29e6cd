# Bug 1152: a sync of the write counter could overlap the closing of its file

- **Found by:** the race detector in CI, after the fix of [bug 1025](bug-1025-snapshot-before-first-write.md) had added a sync to each advance of the generation.
- **How it showed:** A copy was closed while a term's goroutine still synced the counter. `SyncData` could then have synced another file with the same descriptor, and reported success.
- **Cause:** `File.Fd` holds no reference to the descriptor.
- **Fix:** `SyncData` and `writeBack` go through `atomicfile.CallWithDescriptor`, which holds one.
- **Test:** `TestSyncDataMayOverlapClose`, under the race detector.
- **Other uses of `File.Fd`:** `Copy.OpenFile` and `Copy.Delete` could overlap `Copy.Close` in the same way, and now hold a reference too. That was found by reading. The example's syncs cannot
  overlap the closing of their files, because each call holds `volumeCopy.openMutex` or is the only user. The state file is closed under the mutex of its commits.
