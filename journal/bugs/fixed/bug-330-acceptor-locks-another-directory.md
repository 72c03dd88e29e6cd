# Bug 330: an acceptor locked one directory and stored its map in another

- **Found by:** a developer (a model).
- **How it showed:** An acceptor ran with `--state-directory current/../x`, where `current` is a symbolic link to `releases/1`. It created `releases/x`, and `map push` failed because `x` did not exist. An existing `x` was not locked.
- **Cause:** As in [bug 322](bug-322-generation-loaded-from-cleaned-path.md), the kernel resolves `..` after the link, and `filepath.Join` removes it lexically.
- **Fix:** The acceptor cleans the path before it creates and locks the directory. The path of the map is unchanged.
- **Test:** `internal/node/acceptornode`: `TestLockedStateDirectoryIsThatOfTheMap`.
- **Cost:** None.
