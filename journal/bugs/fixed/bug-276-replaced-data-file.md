# Bug 276: a copy acknowledged writes to a data file that had been replaced

- **Found by:** a developer (a model).
- **How it showed:** The data file of either running copy was replaced by a duplicate, with `rename`. After a restart of both copies, reads returned data from before the later acknowledged writes.
- **Cause:** The process kept writing to the unlinked inode. The next one took the duplicate for current, and overwrote the other copy with it.
- **First fix:** It compared the descriptor's path in `/proc/self/fd` with that at the start, and stored `data.failed`. An independent tester (a model) showed that it missed symbolic links and mounts, stored nothing in a swapped directory or before a `SIGKILL`, and stopped an intact copy after the rename of an ancestor, with the advice to empty it.
- **Fix:** The generation belongs to one inode. `data.identity` stores its number and creation time, and the copy starts with no other file, so neither `data.failed` nor a check at exit is needed. The check of [bug 273](bug-273-truncation-races-write.md) resolves the path and compares the result with the open file. After a call without disk access it uses `RESOLVE_CACHED`, which cannot block on a hung file system. No message advises deleting data.
- **Test:** `TestOnlyOriginalDataFileIsServed`, `TestCopyWithRelativePathSurvivesRenamedAncestor`, and `TestCopyWithDamagedDataFileYieldsAndDoesNotRestart`, cases `replaced` and `unlinked`. The tester's script covers a bind mount.
- **Cost:** One path resolution per check (reasoned). After a move to another file system, or a remount of one without stable inode numbers, the operator must delete `data.identity`. A copy whose absolute path is renamed exits, and starts at the new path.
