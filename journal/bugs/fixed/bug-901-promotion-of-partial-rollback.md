# Bug 901: `Promote` accepted a partly resynchronized rollback

- **Found by:** an independent tester (a model), in the fix of bug 761. No release had it.
- **How it showed:** A secondary's device was rolled back within one generation. The primary copied 5 of 128 changed blocks, and died. `promote-copy` accepted data of no single time.
- **Cause:** A low write counter no longer marked a rebuild, because a power loss lowers it too.
- **Fix:** Such a copy stores the mark before its first write, whether of the resynchronization or of a client. One that has only been compared stays promotable. The example no longer calls `ApplyWrite` to begin a comparison.
- **Test:** `TestPromoteRefusesPartlyResynchronizedRollback` in `replica`, with a mutant.
- **Cost:** One more commit for such a resynchronization, and [bug 903](../open/bug-903-write-during-comparison.md). The announcement has the new field `may_be_complete`; a secondary of `d0ca6e42` ignores it, and stores the mark at once.
