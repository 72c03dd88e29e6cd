# Bug 1380: `remove-copy` of a returned server waits for a second lost server

- **Found by:** an independent tester (a model), in the test of the fix of [bug 1303](../fixed/bug-1303-removal-waits-for-second-lost-server.md).
- **How it shows:** Two of three servers are lost, and `add-copy` has added a copy. If the first lost server returns, its `remove-copy` waits
  while the second stays lost. If it stays down, the same command succeeds.
- **Cause:** The command deletes a running server's files only once all other copies are current, as its help says. The exception of bug 1303 needs the removed server
  to be down (`isLostCopyRemoved`). The changelog says without that condition that the command does not wait for a second lost server.
- **Why it stays:** It was found at the end of the round, and no fix has been tried. The command could succeed with a warning and keep the files.
- **Test:** `TestRemovalOfReturnedCopyDoesNotWaitForSecondLostServer` in the example, which is expected to fail.
