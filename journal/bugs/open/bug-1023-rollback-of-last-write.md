# Bug 1023: a rollback of only the last write overwrites the copy with that write

- **Found by:** a developer (a model), in the fix of [902](../fixed/bug-902-rollback-within-term-overwrites-witness.md). `d0ca6e42` has it too.
- **How it shows:** As in 902, but the snapshot lacks only writes whose acknowledgment the returning copy does not know. Those are the last ones in progress. A secondary learns
  their outcome with the next write or within a lease duration, and a power loss can take that knowledge from any copy.
- **Cause:** Such a write and an interrupted one leave equal disks, and an interrupted one must be overwritten without an operator.
- **Why it stays:** A fix must store the outcome on every copy before the acknowledgment, which takes a second round trip and another sync in each write. That was not built.
- **Test:** `TestReturningSecondaryKeepsLastWriteAfterRollbackWithinTerm` in `replica`, which is expected to fail.
