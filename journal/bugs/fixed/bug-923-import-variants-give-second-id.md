# Bug 923: further lists gave a second ID, or dropped a replica

**Found by** an independent tester, a model.

**Symptom, cause and fix.** Each case exited with 0, and is now an error that names the line.

| Input | Cause |
| --- | --- |
| A row with an ID whose first cell is `#123` | It counted as a comment. An import cannot tell it from a row that was commented out, so it refuses. |
| `#REF!` under `volume_id` | Text was refused only if another row had an ID in that column. |
| The suffix of an ID alone | `resemblesID` needed a dot. |
| A damaged stored ID whose name has a quote | `findName` searched the row for the unescaped name. |
| `p1/r1/host7`, `s7 (p1/r1)` or `P1/R1` in an unknown column | Only exact locations were recognized. A word without a slash must still match exactly, because `P1` can be a priority. |

**Tests.** `TestImportGeneratesNoIDForRowThatMayHaveOne`, `TestCreateRefusesQuotedNameWhoseStoredIDIsDamaged` and `TestImportRefusesInexactLocationInIgnoredColumn`.

**Cost.** A list with names and foreign IDs under `volume_id` needs another heading. A commented-out row that begins with neither the name nor
the ID needs a space after `#`. In the inventory itself, such a row remains a comment.
