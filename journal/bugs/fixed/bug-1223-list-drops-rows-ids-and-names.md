# Bug 1223: `volume import` dropped a row, an ID or a name

- **Found by:** an independent tester (a model).
- **How it showed:** It exited with 0, but skipped a row with `#N/A` under a leading `volume_id`, read only the first ID of `ID1 ID2`, and stored `db,vl1.vol-1...` as `vol-1`,
  so that `volume create db` gave a second ID. It took the parent's ID in `clone,p0/r1,PARENT` for the row's. It refused the titles `Volumes,,` and `Inventory`.
- **Cause:** Only a row with an ID could be an ambiguous comment. The text after a leading ID was not parsed, and no name was compared with that in the ID.
- **Fix:** An import refuses a row that starts with `#` without a space and has a volume's name, or a name that differs from that in its ID. It accepts titles of one word.
  Every list refuses two IDs without a heading, and another name beside an ID without the heading of IDs, with which `volume delete` would select the parent.
  The inventory itself is read as before. [Bug 1340](bug-1340-list-refuses-unambiguous-rows.md) narrowed these rules.
- **Test:** `TestListDropsNoRowIDOrName`, `TestImportAcceptsOtherIDInNameCommentOrHeadedTable` and `TestImportSkipsTitleOfOneWord`.
- **Cost:** A row that was commented out as `#name,rack` needs a space. Each row of a list with a header is now split into fields.
  Without a header, a row's only ID still selects the volume, because the first column may have row numbers.
