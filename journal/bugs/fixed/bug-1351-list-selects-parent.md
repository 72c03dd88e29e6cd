# Bug 1351: `volume delete -` deleted the volume of another column

- **Found by:** an independent tester (a model), who read the fix of [bug 1340](bug-1340-list-refuses-unambiguous-rows.md).
- **How it showed:** Under `volume,parent`, or `name,parent` as a second tester found, the row `,BASE` deleted the parent, as in `d0ca6e42`. After that fix, `own,OWN,BASE` under `name,key,disk` did too.
- **Cause:** A row's only ID was its own, even beside an empty cell for the volume. Of two IDs, the one under `volume`, `disk` or `lease` won.
- **Fix:** The first row is refused. The second rule is deleted, so two IDs need the heading `volume_id` or `id`, as in `d0ca6e42`. `TestListAcceptsUnambiguousRows` lost its case for that rule, which is now a refusal.
- **Test:** `TestListDropsNoRowIDOrName`.
