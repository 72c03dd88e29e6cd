# Bug 761: a complete copy could not be promoted after a power loss

- **Found by:** an independent tester (a model).
- **How it showed:** The secondary returned with every write, and the primary was lost during the comparison. `Promote` returned `ErrRebuilding`.
- **Cause:** A lower write counter marked the copy as rebuilding, although a power loss lowers that of a complete copy too.
- **Fix:** Only an outdated state marks a rebuild: a lower generation, a sole-copy set, or a restored directory. The copy still does not take over by itself, because its state equals that after the rollback of a block device, and a witness has shown later writes. A new boot ID does not separate the two: a rollback usually has one, and a remount has none.
- **Test:** `TestCompleteCopyCanBePromotedAfterItsPowerLoss` in `replica`.
- **Cost:** This fix caused [bug 901](bug-901-promotion-of-partial-rollback.md). Since then, such a copy can be promoted only until its first write.
