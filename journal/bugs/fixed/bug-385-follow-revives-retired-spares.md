# Bug 385: `map push --follow` revived a retired member set through spare acceptors

- **Found by:** an independent tester (a model).
- **How it showed:** A superseded store listed five acceptors as spare or planned. They had since become a cell and been retired, and one had missed that. The other four restarted wiped,
  partitioned from the current members. They got the service's push, fetched the fifth's map and voted: 30 of 30 volumes had two primaries.
- **Cause:** A push ends the provisional state for all later versions, but only the cells in which the target votes had to confirm it. For an acceptor in no cell, that was no condition.
- **Fix:** Such an acceptor needs the confirmation of every cell, and a planned member also that of its planned cell (C4). The check of the store before any push uses the same rule (C1).
- **Test:** `internal/membership/reconfig`: `TestUnattendedPushKeepsSpareAcceptorProvisional`, `TestPlannedMemberNeedsConfirmationOfItsCell`, `TestUnattendedPushRecoversSpareOfConfirmedCells`.
- **Cost:** By reasoning: while a cell is unconfirmed, the service reports restarted spares and that cell's planned members as lagging. A typed push to them needs `--store-is-current`
  if the store is a copy or an acceptor has other keys.

A member of one cell that later joined another remains [bug 389](bug-389-push-covers-later-cells.md).
