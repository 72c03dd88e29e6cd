# Bug 280: the abort of an unpushed joint version made all generations unknown

- **Found by:** an independent tester (a model).
- **How it showed:** A change was aborted before any acceptor had its joint version. The volume of a primary that had just crashed never failed over, in 6 of 6 runs.
- **Cause:** An acceptor forgot its generations if it had skipped any version before a cell's new epoch. All members skipped the joint version.
- **Fix:** It keeps them if the cell's `Members` are the same, and the last change to end in the skipped versions, if any, was aborted (G2).
- **Tests:** `TestVolumeFailsOverAfterAbortOfUnpushedJointVersion`, `TestSkippedVersionsKeepGenerationsOfSameMembers`; for safety, `TestStaleCopyIsRefusedAfterSkippedJointVersion` and the searches `TestGenerationSearchWithAbort` and `TestGenerationSearchWithAbortAfterRevertedChange` (4.8 million states).
- **Cost:** One comparison of member lists per changed cell. No format changes.

## Ways to skip versions

| Skipped | By | Generations |
| --- | --- | --- |
| An unpushed joint version, and any number of `key deny` versions, before the abort | All members | Kept now |
| A `key deny` version between a pushed joint version and the abort | Members that the command misses | Kept now |
| The probe version, a `key deny` version or aborted changes, before a joint version | The same | Kept now |
| The joint version, before the final one | At most one old member (C3) | Unknown; `copy` has reached a majority |
| A `key deny` version before the final one | Members that miss `copy`, which needs that version | The same |
| A whole completed change, before a joint version | Members that miss all pushes from its end to `probe` | Unknown, as after a restart |

## Safety

For each completed advance, the members that know a lower generation must be a minority.

1. If `Members` was the same in every skipped version, an acceptor that had received each of them would have kept its generations too. Every advance had a majority of that set.
2. Otherwise completed changes have led away from the set and back. If the map's history ends with one, the acceptor forgets as before. A later abort hides that, so this case must be safe as well:
   - A member that knows a generation from before an advance has been in every set since that advance. To join, it would have had to store a version without itself in the cell (C2), and would have forgotten.
     So it is one of the minority that missed the advance: at most two of five, or one of three.
   - That is a majority only if the advance had five members and the cell now has three. The barrier of that shrinking needed four of the five to store a version with five `Members`, or all that are not off (C3).
     Those forget at any version with three, and those that are off restart. At most one remains, which is a minority of three.
