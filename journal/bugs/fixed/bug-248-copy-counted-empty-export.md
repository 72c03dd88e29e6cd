# Bug 248: `map apply` dropped generations that a running majority knew

- **Found by:** an independent tester (a model).
- **How it showed:** A cell of three was replaced, and the holder crashed. One old member restarted, and the admin host could not reach a second one for 8 s. The command succeeded, and the standby held 0 of 100 volumes.
- **Cause:** The step `copy` required exports from a majority, but a volume is copied only if a majority knows it. The restarted member's empty export counted towards the first.
- **Fix:** A cell is complete only when the members that have not exported, and are not declared off, are too few to complete the majority of any volume. The rule that selects a generation (G6) is unchanged. The standby now holds 100 of 100.
- **Tests:** `TestCopyWaitsForMemberThatCompletesKnowingMajority`, `TestCopyWaitsForDeadMemberOnlyIfItMayCompleteMajority`, and a mutant.
- **Cost:** A dead member that is not declared off now stops the step if some volume is known to one member fewer than a majority, as after two restarts in a cell of five. The command names it, and ends with `--off`.
