# Bug 773: `volume import -` ignored SIGTERM, and blocked `volume create`

**Found by** an independent tester, a model.

**Symptom.** With a stalled pipe, the import did not end on a signal, and every creation waited. Killed commands left `.pending-` copies of the inventory.

**Cause.** It read the pipe with the lock held, and a read takes no context. Nothing removed the temporary files.

**Fix.** A pipe is first copied to an unlinked file. The command uses `exitIfBlocked`. Whoever gets the lock removes the temporary files.

**Tests.** `TestImportFromStalledPipeBlocksNoCreation`, `TestVolumeImportEndsOnSIGTERMWhileBlocked` and `TestWriterRemovesTemporaryFileOfKilledCommand`.
`TestUnfinishedImportPublishesNothingAndExcludesOthers` had required the lock during a stalled pipe; it now makes the same checks from `OnProgress`.

**Cost.** A piped list is parsed twice, and takes its size in disk space during the import, up to 16 GiB.
