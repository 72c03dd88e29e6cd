# Bug 985: an imported volume inherits the move of a deleted volume with the same name (open)

- **Found by:** an independent tester (a model).
- **How it shows:** A volume is moved from pod A to pod B, deleted, and imported again with its replicas in A. It freezes when B fails.
- **Cause:** The import derives the same ID, and the deletion leaves that ID's entry in the forwarding table.
- **Rejected fixes:**
  - The deletion removes the entry at once. It revokes no ID, so servers with different maps could get two leases.
  - The deletion moves the volume back. It would need the signing key, and the pod A, whose retirement is a reason for moves. The move also ends the
    [mark](../fixed/bug-983-deletion-mark-survives-move.md) that a drain relies on.
  - The import avoids a forwarded ID, or moves it back. The map does not tell a deleted volume from a live one, so rebuilding a lost inventory from
    the original list would give live volumes second IDs, or undo their moves.
- **Prototype:** The import derived another ID whenever the first was forwarded. On real processes, the tester's volume then survived the failure of B. But after
  3 of 10 live volumes had moved, rebuilding the inventory gave all 3 a second ID, against none without the prototype. Two IDs are two leases, so it was discarded.
- **What a fix needs:** A record of the deletion in the map, which means a new format. One in the inventory would be lost with it.
- **Test:** `TestNewVolumeWithIDOfDeletedOneIsInItsHomeCell` marks it.
