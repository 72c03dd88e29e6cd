# Bug 708: an import dropped a replica's column, and a failed one changed the inventory

**Found by** an independent tester, a model.

**Symptom.** With the headings `Replica 1` and `Replica 2 (DR)`, the ID got a one-pod home, and the volume froze with that pod. With `--out`, an
import that exited with 2 had added volumes.

**Cause.** Only headings decided which columns had locations, and no list of headings is complete. `ImportList` committed up to three times.

**Fix.** A row that needs a new ID is refused if an ignored column has a location of the map that the row does not list. Counting it would be
a guess, because the column can be `Client rack`. The import locks both files, writes and syncs both replacements, and only then renames them.
If the second rename fails, the error says that the inventory has all volumes.

**Tests.** `TestImportRefusesLocationInIgnoredColumn` and `TestFailedImportChangesNeitherFile`.

**Cost.** A sheet with other locations than those of replicas must lose that column. A map without pods is not checked, because it has one home.
