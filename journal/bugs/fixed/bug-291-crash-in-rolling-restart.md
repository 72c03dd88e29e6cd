# Bug 291: a primary with generations that crashed during a rolling restart never failed over

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** In a cell of three, the primary was killed 7 to 11 s after a1's restart. `ok-to-stop a2` and `status --wait` succeeded at 14.5 s, and after a2's restart the current secondary never became primary.
- **Cause:** Only a holder's renewal restores a generation (G2). a1 was `ready` after a fixed time, although the holder had not renewed with it and its lease had not yet expired. a2's restart left a minority that knew the generation.
- **Fix:** An acceptor reports since when it is ready. If a peer's census has a holder in their cell that has been silent since before then, the survey counts the acceptor as `refilling` until a successor has had the time to renew: the lease, P4's 5 s and a renewal interval after the holder's last request. G1 to G6 are unchanged.
  The first fix read the silence per server name. An independent tester (a model) froze the volumes with an agent that restarted under its name, or a `volease run` that shared it.
  The census now has the silence of each process with settled or overdue leases, and of each recent batch of expiries. A process that has released its leases adds none, unless they had generations (bug 317).
- **Tests:** `internal/node/control`: `TestRefillAwaitsSuccessorOfFailedHolder`, `TestRefillAwaitsFailedProcessOfHeardName`. `internal/node/acceptornode`: `TestReadyForStartsAfterRefill`, `TestHolderSilencesOmitReleasesAndOldExpiries`, `TestSurveyFleetExtendsRefillForFailedHolderInCensus`.
  On real processes, with crashes 0 to 16 s after the first restart, both commands, and cells of three and five, all 93 runs failed over in 7 to 10 s. Without the fix, 5 of 6 runs with a crash after 7, 9 or 11 s froze.
- **Cost:** A step with such a crash took up to 28.2 s instead of 14.5 s. That also applies to volumes without generations. Other steps are unchanged. By reasoning, a census grows by about 60 bytes per holder, and for 18 s by 40 per cell of a failed one.
- **Limits:** By reasoning, `/readyz` does not cover this case, and the survey misses a failed process whose server name stays heard if all peers run a build without `failed_holders`. A volume that has no successor within that time still needs both copies after a majority has restarted (G4).
