# Bug 418: `map abort` after an interrupted `announce` describes an earlier change

- **Found by:** an independent tester (a model), who tested the fix of bug 368.
- **How it showed:** It exited with 1 and advised applying the previous topology to undo version 4, which belonged to an unrelated change.
- **Cause:** A regression of that fix. The command recognized a later change only by acceptors that the map does not list, and the announcement lists them.
- **Fix:** A version that follows the last change and has announced acceptors also counts. The command reports that no change is in progress, as it does without an earlier change.
- **Cost (reasoned):** None.
- **Test:** `test/runbooks`: `TestAbortAfterAnnouncementIgnoresEarlierChange`.
