# Bug 461: acceptors kept the generations of deleted volumes

**How it showed.** After a million volumes with generations had been created and released, `map apply` took 32 to 40 s and 1.6 GiB.

**Cause.** Nothing told an acceptor that a volume was gone, and the command copied every generation through its own process.

**Fix.** `volease volume delete` frees the generations ([decision](../../decisions/inventory.md#deletion)). Members now recover the others from each other (G6).

**Tests.** `TestDeletionFreesGenerationAndKeepsTokenOrder`, `TestDeletionOfVolumeInUseGrantsNothingToStaleCopy` and `TestVolumeDeleteFreesGeneration`.
