# Bug 323: a store replaces a linked generation file and leaves its target outdated

- **Found by:** an independent tester (a model).
- **How it showed:** A start script linked a copy's files from its disk into its directory. The copy wrote alone and restarted with its old generation, so both copies stayed stale. If the cell had restarted too, the other copy won and overwrote the acknowledged write.
- **Cause:** Since the fix of [bug 311](bug-311-generation-in-swapped-directory.md), a store replaces a symbolic link, but a load still follows it.
- **Fix:** `replica.Open` refuses a linked state file. The first fix, a store that followed the link, caused [bug 325](bug-325-linked-generation-stored-elsewhere.md).
- **Test:** `replica`: `TestLinkedStateFileIsRefused`.
- **Cost:** See bug 325.
