# Bug 1022: a repeated add-copy made a silent secondary stale

- **Found by:** an independent tester (a model), in the fix of [995](bug-995-addition-succeeds-after-term.md), as a lead.
- **How it showed:** An idle volume lost a member that was down, although that had the placement.
- **Cause:** `serveSetPlacement` excluded every copy that missed its latest call.
- **Fix:** It ignores a copy that has confirmed this placement to this process.
- **Test:** `TestRepeatedAdditionKeepsSilentCopyWithPlacementCurrent` in the example.
- **Cost:** None.
