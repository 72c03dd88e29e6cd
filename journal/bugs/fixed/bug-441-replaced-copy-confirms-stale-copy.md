# Bug 441: a replaced copy confirms a stale one

- **How it showed:** B was replaced by C, which later wrote alone. After the cell restarted, A returned with B's address. B confirmed it, and A overwrote C's acknowledged writes.
- **Cause:** A copy stored nothing about its peer, so any copy's answer satisfied G4.
- **Fix:** Copies have IDs, and store a replica set with each generation. G4 needs the answer of each member. See [the decision](../../decisions/replica-sets.md).
- **Tests in `replica`:** `TestReplacedCopyCannotConfirmStaleCopy`, `TestWipedMemberCannotConfirmStaleCopy`, `TestDirectoriesOfLastReleaseMigrate` and `TestModelHasNoStaleGrantOrFreeze`.
