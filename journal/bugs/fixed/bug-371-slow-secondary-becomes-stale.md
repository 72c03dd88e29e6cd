# Bug 371: a slow secondary becomes stale at the first write of a session

- **Found by:** an independent tester (a model). It was a regression of the fix for a moved copy in [bug 277](bug-277-data-file-overwritten-in-place.md).
- **How it showed:** Each synchronous disk operation of the secondary took 600 ms, with a peer timeout of 1 s. The primary became the sole copy about 10 times in 25 s, and the volume froze when it was killed.
- **Cause:** `AdoptGeneration` takes two `fsync` calls, but had the timeout of a mirrored write, which takes one synchronous operation. It failed the mirror at the first write, and at the end of each resynchronization.
- **Fix:** It gets one peer timeout for each `fsync`, and the example's transport no longer shortens that deadline. `OpenSession` also stores a file, but only for a new token, so its retry succeeds.
- **Test:** `TestAdoptionGetsPeerTimeoutForEachSync` in `replica`, and `TestAdoptGenerationIsNotLimitedToPeerTimeout` in `examples/replicated-volume`.
- **Cost:** If the secondary hangs between a session's first mirrored write and the end of the adoption, that write waits two peer timeouts instead of one (reasoned). Any mirrored write that times out still cancels an adoption in progress.
