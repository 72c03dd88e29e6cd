# Bug 423: `copy_newest_keyring` can select another cluster's keyring, or an outdated one

- **Found by:** an independent tester (a model), on real processes. The function is the fix of [bug 405](bug-405-rotation-advice-copies-outdated-keyring.md); `427732d` does not have it.
- **How it shows:** Each case failed in 2 of 2 runs, and passed with that acceptor omitted from the selection.
  - One of five acceptors has another cluster's keyring with a higher key ID. On a rebuilt admin host, `distribute_keys` then overwrites every keyring and credential, and exits with 0. No server starts again, and 0 of 100 volumes
    have a holder. An existing `cluster/reader.yaml` stops `distribute_keys`, so that only the admin host's keyring is overwritten.
  - One acceptor has missed the withdrawal of primary key 2 (`key use 1` and `key remove 2`, after `key add`). Its keyring wins, so the removed key is primary again, and a credential that sends with it works again. No lease ends.
- **Cause:** The selection ignores `cluster_id`, and assumes that the primary ID never decreases.
- **Fix:** The function no longer ranks keyrings. It stops unless it reads the same file from every acceptor, or the operator names one. It refuses a `cluster_id` other than that of the local keyring, and keeps a numbered backup of that file.
- **Rejected by reasoning:** Another sort order. Keys 1 and 2 with primary 1 are the same file before `key use 2` and after its withdrawal, so no order is correct.
- **Test:** `TestKeyRotationChangesNothingAfterUnusableHost` and `TestKeyRotationFollowsInterruptedRotations`. [`volease key rotate`](../../decisions/runbook-commands.md) has since replaced that shell.
- **Cost (reasoned):** If the files differ or an acceptor is unreachable, the operator selects the acceptor. The function cannot detect that a named acceptor is outdated, or, without a local keyring, that it has another cluster's keyring.
