# Bug 154: a superseded store ignored its seeds

- **Found by:** an independent tester (a model), while trying to break the fix of bug 89.
- **How it showed:** `map apply --off --force` on a former admin host started a second chain, although its setting `acceptors` named running members with a later map.
- **Cause:** An original store skipped the comparison, which also stopped at the first seed that answered.
- **Fix:** Any store that no cell's majority confirms is compared with every seed.
- **Test:** `internal/node/acceptornode`: `TestFormerOriginalStoreIsComparedWithEverySeed`.
- **Cost:** Such a command, the first push included, waits for the slowest seed.
