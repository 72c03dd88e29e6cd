# Bug 1023: a rollback of only the last write overwrites the copy with that write

- **Found by:** a developer (a model), in the fix of [902](bug-902-rollback-within-term-overwrites-witness.md). `d0ca6e42` has it too.
- **How it showed:** As in 902, but the snapshot lacks only writes whose acknowledgment the returning copy does not know. Those are the last ones in progress. A secondary learned
  their outcome with the next write or within a lease duration, and a power loss could take that knowledge from any copy.
- **Cause:** Such a write and an interrupted one left equal disks, and an interrupted one must be overwritten without an operator.
- **Fix:** Once all members have a write, each of them syncs that fact before `Term.Write` returns. A member that fails to do so becomes stale first.
  Concurrent writes share the call. This replaces the rule for a term's first write ([the decision](../../decisions/stored-acknowledgments.md)).
- **Test:** `TestReturningCopyKeepsLastWriteAfterRollbackWithinTerm`, `TestMemberWithoutAcknowledgmentBecomesStale` and `TestPowerLossDuringAcknowledgmentNeedsNoOperator` in `replica`, with mutants.
  On real processes with ext4 on loop devices, one device was rolled back by one write, and the other copy lost power. The write was overwritten in 6 of 6 runs before the fix and
  in 0 of 6 after it, half of them for each role. Without the rollback, the copy was resynchronized.
- **Cost:** A second round trip in each write, and one more sync on each copy. The decision has the figures. A copy of `d0ca6e42` gets the call and does not sync it, and a primary of that release sends none.
