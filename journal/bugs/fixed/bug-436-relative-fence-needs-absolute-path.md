# Bug 436: a fence with a relative path depends on the absolute path of the working directory

- **Found by:** an independent tester (a model), with a separate process that uses `replica.OpenFence`. It is a regression of `a9116b5`, the fix of [bug 421](bug-421-fence-stores-in-replaced-directory.md).
- **How it shows:** The path is `../state/fence`, and `state` is never moved or replaced. Each case failed in 2 of 2 runs, and passed on `347ea47` and without the trigger. No token is lost.
  - The process may not search an ancestor of its working directory, as after a change of user below a private home directory. `OpenFence` fails with "permission denied".
  - The working directory is renamed. `OpenSession` then fails for every new token with "no such file or directory", until the fence is opened again.
- **Cause:** `OpenFence` prefixes the path with `os.Getwd`, and uses the result both to open the directory and to check it after each store.
- **Fix:** If the absolute path cannot be opened, the path is used as given.
- **Still open:** The renamed working directory, since the fix of [bug 435](bug-435-linked-data-hides-replaced-directory.md) for a `Copy` too. No fix was tried: the relative path alone would miss a replaced working directory.
- **Test:** `replica`: `TestRelativeFenceAcceptsTokenAfterWorkingDirectoryRename`, marked as expected to fail.

## Final fix

If the absolute path no longer resolves, the check after a store uses the path as given. A directory that has taken the absolute path is still detected.
`TestRelativeFenceAcceptsTokenAfterWorkingDirectoryRename` passes.
