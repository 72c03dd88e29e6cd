# Bug 422: the key check is skipped on an admin host without a map

- **Found by:** an independent tester (a model), on real processes. It is a remainder of bugs [365](../fixed/bug-365-repeated-rotation-reuses-key-id.md) and [407](../fixed/bug-407-outdated-acceptor-disables-key-check.md). `427732d` has no check, and the same result.
- **How it shows:** After a rotation, the admin host is rebuilt from an earlier backup of the documented files, which include no map. All acceptors reject its keyring, but `key add` only warns, and reuses ID 2.
  After the other steps and a restart of the servers, 0 of 100 volumes had a holder, in 2 of 2 runs. With `cluster.map`, the command refuses. These runs omitted the runbook's first loop, which compares the files.
- **Cause:** Without a local map, `openClusterView` fails because the seeds reject the primary key. `checkKeyringEdit` treats each of its errors as a stopped cluster.
- **Fix:** The check asks the configured `acceptors` for the map with each key, and fails if they reject all of them. That also covers a `map_file` whose acceptors are all retired.
- **Test:** `test/runbooks`: `TestKeyEditWithoutMapRefusesRejectedKeyring`.
