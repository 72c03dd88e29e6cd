# Bug 114: `TryAcquire` gave the wrong reason

- **Found by:** an independent tester (a model).
- **How it showed:** After `StartRelease`, 4% of the tries for a free lease returned `ErrHeld`. The "no majority" during `map apply` was gone with the second engine.
- **Cause:** The try could overtake the release on its way to the event loop, and found the old claim.
- **Fix:** A try waits behind a claim that is already invalid.
- **Tests:** `TestTryWaitsForReleaseOfInvalidatedTerm`, `TestTryAcquireAfterStartReleaseIsNotHeldElsewhere`, `TestTryInJointCellWithoutNewMajorityFindsHolder`.
- **Cost:** None.
