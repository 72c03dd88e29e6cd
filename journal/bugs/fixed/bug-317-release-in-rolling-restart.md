# Bug 317: a release during a paced rolling restart can freeze a volume

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** In a cell of three, the primary released 8 to 10 s after a1's restart, while its standby paused for 7 s. `ok-to-stop a2` or `status --wait` succeeded at 14 s. After a2's restart, the current secondary held 0 of 10 volumes 25 s later, in 5 of 5 runs.
- **Cause:** Only a renewal restores a generation (G2). The fix of bug 291 extends a refill for overdue or expired leases, but not for released ones. a2's restart left a minority that knew the generation.
- **Fix:** An acceptor logs each release of a term that has renewed with a generation, by server, cell and time of the last renewal. The census reports these like failed holders, so the rule of bug 291 applies.
  The time of the release would hide a holder that paused throughout the refill. A successor's renewal removes no entry, because it may not have reached the restarted member. No vote reads the log.
- **Tests:** `test/runbooks`: `TestRefillAwaitsSuccessorOfReleaser`. It replaces the marked test of that name, whose hand-written census named no cell and no release.
  `test/protocol`: `TestCensusDatesGenerationReleaseByLastRenewal`, `TestCensusOmitsReleaseWithoutGeneration`.
  On real processes, with releases 1 to 13.3 s after the first restart and both commands, all 14 runs failed over. Without the fix, all 6 runs with a release after 8 to 10 s froze.
- **Cost:** A step with such a release took 18 to 29 s instead of 13.7 s, also if a successor took over at once (25 s). Releases without generations add no wait.
  By reasoning, each release needs one more map lookup, and the log has at most 131,072 entries of about 100 bytes.
- **Limits:** As for bug 291, a volume that has no successor within 18 s of its last renewal needs both copies after a majority has restarted (G4).
