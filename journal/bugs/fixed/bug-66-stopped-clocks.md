# Bug 66: a holder whose clocks stop acts after its lease

**Found by** a review of the release. It shows when a VM is suspended with its clocks, or resumed from a snapshot of its memory.

**Cause.** Such a process cannot observe that time has passed, so no check of its own can help. It is outside the assumption on clock rates.

**Fix.** The data is protected outside that process. The other copy refuses the old token and the old session, and the old holder cannot continue alone, because
the cell accepts no generation from it. So it acknowledges no write. See [bug 90](bug-90-late-and-interrupted-writes.md).

**What no fix reaches.** It can answer a read with old data until it notices. If it was already the sole copy, it acknowledges writes, but then no other copy can have won.
A snapshot that also rolls the disk back is a restore, after which the directory must be emptied.

**Test.** `TestSupersededHolderWithValidLeaseAcknowledgesNoWrite` in `replica`.

**Cost.** None beyond that of bug 90.
