# Bug 181: a volume that froze after the crash of an agent's sole writer was not reported

- **Found by:** an independent tester (a model).
- **How it showed:** A client with `soleWriter` and no standby was killed. `status` said "ok" and 0 volumes without a primary.
- **Cause:** The fix of bug 145 missed the agent's release on a process's exit.
- **Fix:** That release marks the lease as failed.
- **Test:** `internal/frontend/agent`: `TestWriterExitMarksLeaseAsFailedUnlessReleased`.
- **Cost:** A sole writer that exits without `Release` counts as failed, whatever its exit code.
