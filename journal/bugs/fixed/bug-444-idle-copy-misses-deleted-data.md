# Bug 444: an idle secondary misses the deletion of its data

- **How it showed:** While the guest only read, a secondary without a data file stayed current. The volume froze when the primary stopped.
- **Cause:** Without I/O, the path was checked only with `RESOLVE_CACHED`, which gives `EAGAIN` for a name that has no dentry.
- **Fix:** Each copy runs the blocking check once per second, in a goroutine that no request waits for.
- **Tests:** `TestIdleSecondaryWithLostDataExits`.
