# Bug 317: a release during a paced rolling restart can freeze a volume (open)

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** In a cell of three, the primary released 8 to 10 s after a1's restart, while its standby paused for 7 s. `ok-to-stop a2` or `status --wait` succeeded at 14 s. After a2's restart, the current secondary held 0 of 10 volumes 25 s later, in 5 of 5 runs.
- **Cause:** Only a renewal restores a generation (G2). The fix of bug 291 extends a refill for overdue or expired leases, but not for released ones. a2's restart left a minority that knew the generation.
- **Fix:** None has been tried. The census could report recent releases of volumes with generations whose successor has not renewed.
- **Test:** `internal/control`: `TestRefillAwaitsSuccessorOfReleaser`, marked as expected to fail.
- **Cost:** None.
