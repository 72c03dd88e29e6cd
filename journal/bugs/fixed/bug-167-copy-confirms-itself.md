# Bug 167: a copy whose `--peer` was its own address confirmed itself

- **Found by:** an independent tester (a model).
- **How it showed:** Such a copy missed a write, and returned first after a power failure. It asked itself for the other generation (G4), won, and served old data.
- **Cause:** The calls between the copies named the volume, but not the caller.
- **Fix:** Each call has a random ID of its process, which refuses its own. `replica.Peer` requires that.
- **Test:** `TestCopyDoesNotConfirmItself`.
- **Cost:** 26 bytes per call.
