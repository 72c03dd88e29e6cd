# Bug 405: the advice for continuing a rotation copied an outdated keyring

- **Found by:** an independent tester (a model).
- **How it showed:** The first acceptor had missed a rotation. Distributing its keyring ended 100 of 100 leases.
- **Cause:** The advice of bug 359 assumed that the first acceptor has the newest keyring.
- **Fix:** `copy_newest_keyring` compares the files of all acceptors. Since [bug 423](bug-423-newest-keyring-is-misidentified.md), it stops if they differ.
- **Test:** `TestKeyRotationFollowsInterruptedRotations`. [`volease key rotate`](../../decisions/runbook-commands.md) has since replaced that shell.
- **Cost:** One `ssh` per acceptor.
