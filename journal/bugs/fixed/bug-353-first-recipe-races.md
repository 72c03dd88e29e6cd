# Bug 353: the README's first recipe could end with "unknown"

- **Found by:** an independent tester (a model).
- **How it showed:** Pasted as one block, "Try it" printed no second holder in 1 of 40 runs, and in 14 of 25 under load.
- **Cause:** The recipe assumed that each `volease run` had started by the next lookup.
- **Fix:** Both lookups repeat until the volume has a holder. 40 of 40 runs on shared CPUs printed both holders.
- **Test:** `TestHandoverRecipeShowsBothHoldersDespiteSlowStarts` runs the blocks of README.md and docs/cli.md.
- **Cost:** None.
