# Bugs 445 and 448: commands misread or rejected lists of volumes

**How it showed.** In a topology without pods, `volume import` read `id,name,replica1,replica2` as volumes named `id`, `1` and `2`. `lookup -` rejected the file that
`volume import` writes, and exited with 0 on an empty list.

**Cause.** Each command had its own reader, which assumed the positions of the columns. Without pods, any word is a valid rack, so nothing failed.

**Fix.** One reader serves all commands. It finds the delimiter and the header, refuses a first row whose locations resemble no rack, and refuses an empty list.

**Tests.** `TestImportWithoutPodsUsesHeaderOrRefuses`, `TestImportReadsSpreadsheetExports`, `TestListsOfIDsAreReadAsSpreadsheetsSaveThem` and the script `volume_inventory`.
