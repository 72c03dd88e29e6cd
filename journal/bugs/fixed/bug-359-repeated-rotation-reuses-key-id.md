# Bug 359: a key rotation that was repeated on another admin host reused a key ID

- **Found by:** an independent tester (a model).
- **How it showed:** The admin host was lost during a rotation, and the block ran again on a second or rebuilt host. All 100 leases expired.
- **Cause:** `key add` takes the ID from the local file, so it issued ID 2 with a second secret. The servers accepted that keyring, and the acceptors refused it.
- **Fix:** The block first compares the keyring of every acceptor with its own, and stops at a difference. The page says how to continue that rotation.
  [Bug 365](bug-365-repeated-rotation-reuses-key-id.md) adds a check to the commands.
- **Test:** `TestKeyRotationFollowsInterruptedRotations`. [`volease key rotate`](../../decisions/runbook-commands.md) has since replaced that shell.
- **Cost:** One `ssh` per acceptor.
