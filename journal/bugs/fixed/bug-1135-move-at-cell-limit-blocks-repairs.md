# Bug 1135: a move near the limit of cells stopped all repairs

**Found by** an independent tester (a model), by reading.

**Symptom.** If a move needed more transit cells than the map had room for, every step of every controller failed.

**Cause.** `rebindVolumes` derived an invalid map, and it precedes `beginWave`.

**Fix.** It uses only the transit cells that fit beside the planned homes, and the other volumes wait until one is idle. A full map without a
transit cell refuses a move that needs one.

**Test.** `TestMoveUsesOnlyTransitCellsThatFitInMap` and `TestMoveIsRefusedWithoutRoomForTransitCell`, which calls `DeclareMoves`.
