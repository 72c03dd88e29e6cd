# Bug 973: a deleted volume's generation returned through a joining member

- **Found by:** an independent tester (a model), after the fix of [bug 982](bug-982-former-members-keep-generation.md).
- **How it showed:** `map apply` or `volume move` directly followed a deletion. After an import of the same name and a rolling restart, the cell refused the only copy as stale.
- **Cause:** Members free a generation one restart wait after the deletion, and served it until then. A joining member recovered it, but never learned of the deletion.
- **Fix:** Recovery pages omit a generation whose deletion is pending. To the reader, that equals a restart of the source (G6).
- **Test:** `TestRecoveryPageOmitsGenerationWhileDeletionIsPending`.
- **Cost:** One flag per generation, which fits into padding. Acceptors of `d0ca6e42` still serve such a generation.
