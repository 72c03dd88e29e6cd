# Bug 92: commands destroyed keys

**Found by** an independent tester (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `volease-bench run --out .` deleted a real `cluster/` | One earlier run marked the whole directory as its own | It refuses if it would remove a signing key, or a keyring that is not beside a run's map | `TestOutputDirectoryKeepsOperatorKeys` |
| Two `key add` commands succeeded, and left one key | No lock between reading and replacing | Every edit locks the keyring's directory | `TestConcurrentKeyAddLosesNoKey` |
| `cluster init` deleted the only signing key after a commit that timed out | Every error counted as "not committed" | It reads the store before it writes a file, and after the commit removes its files only on a conflict | `TestSigningKeyIsRemovedOnlyIfMapIsCertainlyNotCommitted` |
| Two `signing-key create` commands printed two keys, and left one | It checked for the file and then replaced it | The file is created by a hard link | `TestOneOfConcurrentSigningKeyCreationsSucceeds` |
| `key server` and `key reader` replaced another cluster's credential | Only the kind of file was checked | They compare the cluster | `TestCredentialOfAnotherClusterIsKept` |

**Cost.** After an unknown outcome of `cluster init`, the operator checks the store; the error says how.
