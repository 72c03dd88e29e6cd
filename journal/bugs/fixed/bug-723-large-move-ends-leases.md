# Bug 723: a large `volume move` ends leases with fast failover

- **Found by:** an independent tester (a model), with all processes on three CPUs.
- **How it showed:** A move of 131,072 held volumes, without a fault, ended 98,304 to 131,072 leases in 4 of 4 runs. A move of 65,536 ended
  49,152, and moves of 32,768 and 1,000 none. A server without a moving volume was suspended for up to 1 s. Plain leases survived.
- **Cause:** `Engine.adoptCells` rebinds all generations and waiters in one iteration, on all members at once. That takes 200 to 284 ms of CPU
  time, in which no monitor answers a beacon. Meanwhile `Proposer.rebindVolumes` has taken every term out of its group, so one lapse ends them
  all (`Ballot.findLossTime`).
- **Fix:** Both sides work in [steps](../../decisions/bounded-steps.md). A rebound term moves to its new group with its former support, like any term that moves, and keeps
  that through the next configuration. With the fix of bug 543 it completes that move while it is suspended.
- **Test:** `TestTermSurvivesStallOfLargeRebinding` and `TestLargeMoveKeepsTermsAndGenerations`.
- **Cost:** An acceptor neither sweeps nor serves recovery pages while it rebinds.
