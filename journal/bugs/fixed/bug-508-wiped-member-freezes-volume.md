# Bug 508: a wiped member and a restart of the cell freeze an idle volume

- **Found by:** an independent checker (a model), in five volumes of two random runs.
- **Cause:** The primary kept the old ID in its replica set until a request or the end of the rebuild needed an advance. G4 then waited for an ID that no longer existed.
- **Fix:** The primary advances as soon as fewer servers can have a member than the set has members. A member whose server does not answer stays.
- **What cannot be fixed:** If no primary runs between the wipe and the restart, the wiped copy may have been the sole copy of later writes, or have passed them to a copy that the winner does not know. Only an operator can accept that. With `Open`, another ID may also mean that the one `Peer` now leads to a replacement, and the old copy must stay eligible (bug 451).
- **Test:** `TestWipedMemberIsRemovedBeforeItsRebuild` in `replica`, which failed before the fix, and `TestAbsentMemberOfIdleVolumeStaysWhileCopyIsAdded`.
