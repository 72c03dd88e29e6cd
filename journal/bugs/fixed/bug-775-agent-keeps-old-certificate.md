# Bug 775: the agent kept its old TLS certificate until a restart

- **Found by:** an independent tester (a model).
- **Cause:** It loaded the files once.
- **Fix:** It reloads the certificate, the key and the authorities every 5 s, and keeps the previous ones while the files are invalid.
- **Test:** `TestAccess/mutual_TLS`.
