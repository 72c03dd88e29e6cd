# Bug 1350: `key rotate --force` did not revoke a copy of a listed server's credential

- **Found by:** an independent tester (a model), who read the fix of [bug 1222](bug-1222-forced-rotation-cuts-off-listed-server.md). No release had it.
- **How it showed:** An unlisted host ran an agent with a copy of a listed server's credential. The command exited with 1, and that agent kept its leases.
- **Cause:** The probe reported a name if any process with that name lacked the key.
- **Fix:** With `--force`, one process with the key suffices for a name. While the listed server is down, omit its host.
- **Test:** `TestForcedKeyRotationRevokesCopyOfListedCredential`.
