# Copied directories

The source of a move and the other copy confirmed each other after a restart of the cell, and overwrote the target ([bug 277](../bugs/fixed/bug-277-data-file-overwritten-in-place.md)).
Only the chosen options were built.

The state has the birth time and inode generation of the counter file. A mismatch means that the directory was copied. The inode number is left out, because some file systems change it at each mount.
The source cannot notice anything, so the target must leave a trace elsewhere before it writes alone.

| Option | Assessment |
| --- | --- |
| A copied directory only stops answering, as M1 treats an acceptor | The two directories that confirm each other are both originals. |
| The target keeps its ID, and another copy stores a generation first | The source still answers for that ID, with its lower generation. |
| A copied directory is empty | A sole copy, or a whole site, could not be moved. |
| A new ID, and no competition while a current original may exist | Chosen. That original takes the lease, resynchronizes the target, and stores the new ID. |

After a restart of the cell, a move and a restored backup are in equal states. The first must answer for its source, and the second must not. `Copy.ConfirmMove` is the operator's statement that separates them.
The example has had that statement all along: the deletion of `data.identity`.

## Keeping the writes of a lost history

Where the source does win ([bug 810](../bugs/open/bug-810-rollback-without-witness.md)), the returning target looks merely stale.

| Option | Assessment |
| --- | --- |
| A sole copy refuses its resynchronization | Misses a target that has filled another copy, and stops the repair of a restored sole copy. |
| Compare the write counters at the start of each term | A power loss lowers them, so healthy copies would be refused. [Bug 902](../bugs/fixed/bug-902-rollback-within-term-overwrites-witness.md) added it later, with a sync in each write. |
| The replica set has the tokens of its last 16 terms with an advance | Chosen. Each term advances before its first acknowledgment, so a copy with an acknowledged write of a missing term is of another history. |

`Promote` clears that list, because the operator has given up the other copies. A primary of the previous release drops it, which only ends the check for earlier terms.
