# Bug 705: an import, or a name with `#`, gave a volume a second ID

**Found by** an independent tester, a model.

**Symptom.** An import generated an ID, and exited with 0, for a row whose ID was truncated, capitalized, or beside an empty column `ID`.
In an inventory with the names first, each `volume create '#4711'` printed a new ID. Two servers then held one volume.

**Cause.** Whatever was not a valid ID in the expected column counted as the absence of one. The row of the name was written as a comment.

**Fix.** `rowChecker` permits a new ID only if no field has either end of an ID, and no column with other rows' IDs has text. A valid ID with the
row's name counts in any column. `FormatName` quotes a leading `#`, and a line whose first field is the name in its ID is no comment, so the
rows that `d0ca6e42` wrote now count. `volume create` had the same fault for a stored ID with a damaged name; it now verifies the rows that contain the name.

**Tests.** `TestImportGeneratesNoIDForRowThatMayHaveOne`, `TestImportFindsIDBesideEmptyIDColumn`, `TestNameWithCommentSignKeepsItsID` and
`TestCreateRefusesNameWhoseStoredIDIsDamaged`.

**Cost.** A name that begins with `vl1.` needs `volume create`. If the old release gave a name several IDs, the commands name the second row until one is removed.
