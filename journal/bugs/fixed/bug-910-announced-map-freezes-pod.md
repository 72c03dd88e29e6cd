# Bug 910: a pod that heard of a later map, and could not download it, stayed frozen

- **Found by:** an independent tester (a model), in the fix of [bug 703](bug-703-rollback-before-key-rotation.md). No release had it.
- **How it showed:** `key deny` committed a version during a pod's power loss. At the start, the uplink passed the comparison of versions but not the map, and then
  failed. None of 10 volumes had a primary after 60 s.
- **Cause:** M10 withheld every vote, whatever the later version had changed.
- **Fix:** The answer that announces a version also lists the caller's cells whose epoch is not later than the caller's map (`FindUnchangedCells`). A vote in those is
  the same vote under both maps, so it is not withheld. The list names allowed cells, so that a truncated or missing one is safe. It has at most 32 ranges, and fits in one packet.
- **Rejected:** A timeout gives up the safety of M10. A bitmap of all cells has up to 16 KiB, and would be lost with the announcement, so that a rolled-back acceptor votes.
- **Test:** `TestNodeThatCannotVerifyLaterMapVotesOnlyInUnchangedCells`, `TestLaterAnswerAllowsUnchangedCells` and `TestUnchangedCellsAreSubsetThatFitsInOnePacket`.
- **Cost:** An optional field in the answer of `POST /v1/compare`, and one pass over the cells for a caller with an older map.
- **Still open:** the cells that did change ([bug 912](../open/bug-912-changed-cell-without-map.md)).
