# Bug 79: the documents contradicted each other

- **Found by:** a review of the release `27295ca` (a model).
- **How it showed:** Twenty pairs of statements disagreed, about verdicts, tokens, credentials, backups, timeouts, drains and containment.
- **Cause:** Limits were added on one page while the promise on another stayed.
- **Fix:** Most went with the fix of the behaviour: verdicts (bug 70), tokens (35, 37), credentials (68), backups (89), drains (99), containment (64) and the margin (51, 118). The second engine renews at every member and has one rule for yielding. The lookup's timeout, the wait in a key rotation, the freeze after a crash and the stored map are now stated alike everywhere. Where P3, P4 or P7 still fail, the README lists a known issue.
- **Test:** `test/snippets` and `test/runbooks` run the documents' code and commands. `test/architecture` compares the known issues with the marked tests. Nothing checks the prose.
- **Cost:** None.
