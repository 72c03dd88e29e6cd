# Bug 1030: a power loss that stores only a later block of the counter hides a rollback

- **Found by:** an independent tester (a model), in the fix of [1024](bug-1024-interrupted-first-write-hides-rollback.md).
- **How it shows:** As in 1024, but the disk stores a later block of `counter` and not the first. The returning copy lost 20 of 20 acknowledged writes.
- **Cause:** Each block can raise `Begun`, but only the first had the inherited write. The counter then counted as incomplete.
- **Fix:** Every block has the inherited write, and it is loaded from one in the term of `Begun`. The first block still decides whether the counter is
  complete, because `328fa89f` rewrites that one and not the third.
- **Test:** `TestLastWriteSurvivesEverySubsetOfBlocks` in `replica` loads the 8 subsets at each sync and after the state, with and without a state file.
  `TestEarlierReleaseLeavesCounterIncomplete` covers a downgrade.
- **Cost:** None. Earlier programs ignore the bytes after a record.
