# Bug 762: an interrupted create-volume could not be repeated

- **Found by:** an independent tester (a model).
- **How it showed:** After a crash in `initialize-copy`, each repetition failed with "already has 8388609 bytes".
- **Cause:** The data file had its size before the copy had a generation, and only an empty file was accepted.
- **Fix:** `File.Create` accepts a file that has only zeros, also for `create`, and refuses any other. One run of the reproduction still failed after that. The probable cause, from reading: the restarted server's copy wins as soon as it is initialized, and fills the second, which then refused `initialize-copy`. That call now leaves such a copy alone, and succeeds.
- **Test:** `TestInterruptedCreationIsRepeatedUnlessFileHasData` and `TestInitializationKeepsCopyThatPrimaryHasFilled` in the example.
- **Cost:** None.
