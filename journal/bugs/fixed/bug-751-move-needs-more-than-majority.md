# Bug 751: `volume move` stalls with two old members down, or while an unrelated pod is down

- **Found by:** an independent tester (a model).
- **How it showed:** The command timed out, although both cells had their majorities.
- **Cause:** The margin of the drain waited for a fourth old member without a limit. A member could leave a cell only if all its other cells could have lost it too.
- **Fix:** The margin ends after four restart waits; M4 and M6 are unchanged. Only the changing cell decides whether a member may leave it. See [the decision](../../decisions/wave-evidence.md).
- **Test:** `TestMoveNeedsOnlyMajorityOfItsOwnCells`. `TestChangeWaitsForFourthOldMember` is unchanged.
- **Cost:** A wave with two members down takes 40 s with the default lease. It then tolerates no undetected rollback, as the guarantees state for three members. That was possible only after an exclusion before.
