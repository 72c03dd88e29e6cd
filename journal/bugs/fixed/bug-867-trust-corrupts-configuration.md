# Bug 867: `signing-key trust` corrupted a configuration, and skipped an invalid one

- **Found by:** an independent tester (a model).
- **How it showed:** With a comment between `cluster_public_key:` and its value, the command exited with 0, and the node could not start again.
- **Cause:** The old value stayed as a continuation line.
- **Fix:** The edit covers such lines, and its result must parse. A file with that setting that does not load is an error.
- **Tests:** `TestSetPublicKeyKeepsTheRestOfTheFile` and `TestSetPublicKeyNamesInvalidConfiguration`.
