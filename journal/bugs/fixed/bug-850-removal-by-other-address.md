# Bug 850: remove-copy with another address deleted the only copy

- **Found by:** an independent tester (a model).
- **How it showed:** The operator named the server by an address that reached it, but was not its `--listen`. The command deleted the volume's data, and exited with 0.
- **Cause:** The command compared addresses as text, and so removed nothing from the placement. `delete-copy` checked only the placement's version.
- **Fix:** The server refuses if the remaining placement has its address, or the remaining replica set has its copy's ID.
- **Test:** `TestRemovalByOtherAddressKeepsCopy` in the example.
- **Cost:** None. The named server needs the new code.
