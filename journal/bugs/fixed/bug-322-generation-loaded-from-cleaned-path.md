# Bug 322: a copy stores its generation in one directory and loads it from another

- **Found by:** an independent tester (a model).
- **How it showed:** A copy ran as `serve current/../a`, where `current` is a symbolic link to `releases/1`. It wrote alone and restarted with its old generation, so both copies stayed stale. If the cell had restarted too, the other copy won and overwrote the acknowledged write.
- **Cause:** Since the fix of [bug 311](bug-311-generation-in-swapped-directory.md), stores use the locked directory, whose `..` the kernel resolves after the link. Loads and the data file use `filepath.Join`, which removes `..` lexically.
- **Fix:** `replica.Open` cleans the path before it locks the directory, so loads and stores use the same one.
- **Test:** `examples/replicated-volume`: `TestGenerationSurvivesRestartWithSymbolicLinks`, case `parent of link`.
- **Cost:** None.
