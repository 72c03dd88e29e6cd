# Bug 184: the documented rollback failed for servers with their own credentials

- **Found by:** an independent tester (a model).
- **How it showed:** From reading, then confirmed: an agent of `27295ca` exits with `unknown key "server_name"` on a credential from `key server`, although the map is unchanged.
- **Cause:** That release has no server credentials, and rejects unknown keys in its files. The documents named only the map as a condition.
- **Fix:** The runbook lists what to undo before a rollback.
- **Test:** None automated, because it needs the old build. By hand, that agent starts with the members' keyring.
- **Cost:** None.
