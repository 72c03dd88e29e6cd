# Bug 624: `volease dev` printed "ready" while no acceptor was ready

- **Found by:** a trial of the README as a new user.
- **How it showed:** For 4 s after the line "ready", `volease status` and the status page showed a degraded cluster with 0 of 5 acceptors
  ready. Leases could be won.
- **Cause:** The command waited until the acceptors voted. They count as ready only one renewal interval and 1 s later.
- **Fix:** It waits for the state that `status` calls ready.
- **Test:** `TestDevPrintsReadyOnlyWhenEveryAcceptorIsReady`.
- **Cost:** The wait is 14 s instead of 10 s with the default timing.
