# Bug 712: a corrected create-volume left a copy without writes

- **Found by:** an independent tester (a model).
- **How it showed:** `create-volume A B` failed, and `create-volume A C` exited with 0, but A kept B as its peer.
- **Cause:** Both placements had version 0, and a copy took only a newer one.
- **Fix:** An empty copy takes other servers for the same version. The command fails unless every copy then has its servers. An initialized copy is never reset, because the other first copy may have won and written alone.
- **Test:** `TestCorrectedCreationReplacesPlacementOfEmptyCopyOnly` in the example.
- **Cost:** None.
