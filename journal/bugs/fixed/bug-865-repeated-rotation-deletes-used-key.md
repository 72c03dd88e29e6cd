# Bug 865: the eighth attempt of a refused `key rotate` cut a running server off

- **Found by:** an independent tester (a model).
- **How it showed:** Seven attempts named an omitted server. The eighth exited with 0, and that server lost all its leases.
- **Cause:** Each attempt adds a key. A full file dropped one that no *listed* host used, without asking the acceptors.
- **Fix:** With a full file, the command first rotates to the newest key that all files have, with the usual checks. No other step deletes a key.
- **Test:** `TestKeyRotationWithFullFilesKeepsKeyOfOmittedNode`.
- **Cost:** Such a rotation takes twice as long.
