# Bug 263: a directory stayed locked for a moment after it was closed

- **Found by:** a developer (a model), in 1 of 20 runs of a new test.
- **How it showed:** `replica.Open` right after `Copy.Close`, and the restart of an in-process acceptor, failed because the directory was in use.
- **Cause:** Inferred: a child process shares every descriptor between `fork` and `exec`, and an `flock` lasts until the last descriptor is closed.
- **Fix:** Copies, acceptors, the agent's socket, `volease dev`, `volume import` and `volease-bench` unlock explicitly. The map store retries its lock, and an owner file's lock must last until the process exits.
- **Test:** `TestCloseUnlocksDirectoryWithDuplicateDescriptor` and `TestStateDirectoryIsUnlockedDespiteDuplicateDescriptor`.
- **Cost:** None.
