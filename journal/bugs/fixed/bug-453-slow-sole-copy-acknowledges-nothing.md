# Bug 453: a slow sole copy acknowledges nothing

- **How it showed:** With 500 ms leases and 600 ms writes, each write ended its term.
- **Cause:** The lease duration was also the disk timeout, and the copy released the lease although no other could win it.
- **Fix:** `DiskTimeout` is separate. It calls `Lease.Transfer`, and the term goes on without a standby. It doubles with each such handover, so that two slow copies also make progress.
- **Tests in `replica`:** `TestSlowDisksAcknowledgeWrites`.
