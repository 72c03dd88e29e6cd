# Bug 325: a linked generation file was stored in an unmounted or redirected target

- **Found by:** an independent tester (a model).
- **How it showed:** `generation.json` was a symbolic link into a mount, which was absent while the copy began to write alone. After the mount returned, both copies were stale. If the cell had restarted too, both lost the acknowledged write. A redirected target had the same results.
- **Cause:** The fix of [bug 323](bug-323-linked-generation-is-replaced.md) resolved the link by path at each store. As in bugs 311, 322 and 324, two resolutions of one path gave different files.
- **Fix:** A new rule. A copy resolves its directory once and locks it. Every load, open and store uses `openat`, `renameat` or `unlinkat` on that descriptor, so `/proc` is no longer needed. A state file that is a link is refused at the start. `os.Root` was not used, because it follows links within the directory. `create` cleans its path before it makes the directory. Three uses of paths remain:
  - `data` may be a link. It is opened once, and `data.identity` refuses another target. A block device has never worked, because it cannot be truncated.
  - The check of [bug 276](bug-276-replaced-data-file.md) resolves the path of `data`, but only to stop the copy.
  - `volease.owner` is opened once, before the lock. Its proof is bound to its own inode, so in another directory it only delays a release.
- **Elsewhere (read, not reproduced, unchanged):** An acceptor locks its state directory, but loads and stores its map by path (see also [bug 330](bug-330-acceptor-locks-another-directory.md)). The file map store resolves its path in each operation, and a swap fails unless it finds the previous version there. For both, a path that is redirected and later restored is a return to an earlier state, as in [bug 65](bug-65-restored-state-and-false-off.md).
- **Test:** `replica`: `TestLinkedStateFileIsRefused`. `examples/replicated-volume`: `TestCopyWithLinkedStateFileDoesNotStart`, `TestCreateMakesOnlyTheDirectoryThatItLocks`.
- **Cost:** A copy with linked state files starts only after the operator has moved them or linked the directory instead. `Copy.OpenFile` is a new method.
- **`OpenFence`:** A reviewer (a model) found that it still stored by path, and so lost a token. It now follows the same rule, and refuses a missing directory. Each such `Fence` costs one descriptor until it is garbage collected.
  Tests: `TestFenceKeepsTokenAfterTemporaryDirectoryReplacement`, `TestOpenFenceRefusesMissingDirectoryLinkAndDirectory`.
