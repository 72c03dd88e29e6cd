# Bug 1340: lists that `d0ca6e42` accepted were refused

- **Found by:** an independent tester (a model), who gave 248 lists to both releases.
- **How it showed:** Commands exited with 2 for a comment such as `#TODO: more volumes, later` below a header, for `Name,Volume` with `vm-17,ID`, for `volume,parent`,
  for the same ID twice in a row, and for a bare quote after a leading ID. For `volume_id,name` with a wrong name, the error advised adding `volume_id`.
- **Cause:** The fix of [bug 1223](bug-1223-list-drops-rows-ids-and-names.md) took any text for a location, counted columns instead of different IDs, knew only the headings
  `volume_id` and `id`, and required valid CSV after a leading ID.
- **Fix:** A comment without an ID is ambiguous only if it has valid locations, or starts with a number or a spreadsheet's error such as `#N/A`. An ID under a heading such as
  `volume` or `lease` is the row's own. Equal IDs count once. After a leading ID, only the fields before the first quote are checked if the row is not valid CSV.
  The advice depends on the ID's heading.
- **Test:** `TestListAcceptsUnambiguousRows`, and more cases in `TestListDropsNoRowIDOrName`.
- **Cost:** As in `d0ca6e42`, an import ignores the name beside an ID under `volume` or `lease`, and skips `#name,rack` if the rack is invalid or, without pods, unlike those of the acceptors.
  These stay refused, because they have the form of bug 1223, and the changelog has their upgrade steps: `#vol-2,p0/r1` and another name beside `volume_id` in an import, and two different IDs
  without a heading. A control character below a header stays refused too, and each such row is still split into fields.
