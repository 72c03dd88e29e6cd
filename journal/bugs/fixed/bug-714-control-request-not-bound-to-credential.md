# Bug 714: a denied server can report under another name, and start recovery passes

- **Found by:** an independent tester (a model).
- **How it showed:** One path report with a denied credential and another server's name made all cells `degraded`. 19,218 requests for recovery passes delayed `ok-to-stop` from 11 to 20 s.
- **Cause:** The control API told only members from others. It trusted the name and the process ID in a report, and ignored the deny list.
- **Fix:** `permissions.go` lists the endpoints for each kind of sender, and all others need the members' keyring. A denied server can read only the map and the status.
  A report is stored under its credential, and a server's must carry that server's name. Hosts may share a read-only credential, so another name appears as `reader NAME`.
  A full table evicts from the credential with the most reports.
- **Test:** `internal/node/control`: `TestEndpointsRequireTheirCredentials`, `TestPathReportIsBoundToItsCredential`, `TestOneCredentialCannotFillPathReportTable`.
- **Cost:** `ok-to-stop` now refuses a server's credential, as it did a read-only one, because it starts recovery passes. No format changes.
