# Bug 449: `map plan` gave impossible steps for renamed acceptors

- **How it showed:** Three of five acceptors got new names at their addresses. The plan said to start the new ones first, which needed a majority to stop, and the holder lost its lease.
- **Cause:** The planner did not notice that a new acceptor uses a port of one that it replaces.
- **Fix:** The planner lists the displaced acceptors, and refuses a topology that displaces a majority of a cell, unless they are declared lost.
- **Test:** `internal/membership/placement`: `TestPlanRefusesRenamingMajorityAtItsAddresses`.
