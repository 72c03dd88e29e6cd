# Bug 328: `status` exited with 0 while a majority with the old wire format blocked upgraded servers

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** With three or all of five acceptors not upgraded, an upgraded agent held 0 of 50 volumes. `status` reported `degraded`, no cell without a majority, and exited with 0.
- **Cause:** A majority of either wire format counted as available (bug 287), although the command sees no lease of the other format.
- **Fix:** If every cell has a majority, but one has the other format, the health is `other_wire_format`, as in `explain` (bug 308), and the exit code is 1. The summary counts those cells.
  `unavailable` would be wrong for servers that are not upgraded. The status page still shows such a cell as a warning, with its members' states.
- **Test:** `internal/frontend/cli`: `TestStatusReportsMajorityWithOtherWireFormat`.
- **Cost:** `status --json` has one more value of `health`, and `other_wire_format_cell_count`. The new `status` also exits with 1 for a working cluster that is not upgraded at all.
