# Bug 713: `map apply` ends all leases when cells grow from 3 to 5

- **Found by:** an independent tester (a model).
- **How it showed:** With one of three members down and the new acceptors firewalled for the servers, all 30 leases ended, and the volumes were frozen for 74 s of 100 s.
  In a variant, a member crashed while a cell of three waited for such an acceptor. All leases ended, and the command then exited with 0.
- **Cause:** The controller counted joining members that only it reached, when it began a wave and when it decided to keep one. A server that had lost its leases was neither
  a holder nor a waiter, so it did not delay the finish. A second controller did not know of the first one's abort, and began the wave again.
- **Fix:** The rules are in `controller/paths.go`; see [the decision](../../decisions/wave-evidence.md).
  - A wave begins only if the staying members are a majority of the new set for each holder, and for each lookup client that reports failed paths. A cell of three replaces a failed member before it grows.
  - It is aborted at once if a holder has only the old majority, and after two heartbeats if any other competing process has. It does not finish meanwhile.
  - Each controller that has seen the cause delays the next attempt, whichever one aborts.
- **Test:** `wave_test.go` in `internal/membership/controller`, with four mutants. `TestChangeWaitsIfStandbyDoesNotReachNewMajority` and
  `TestChangeWaitsIfLookupClientWouldLoseMajority` use real processes. The first used to require that the wave stays.
- **Cost:** The controller reads the censuses at every step while a cell is joint, not only at the end. A cell of three does not grow while a member that stays in the topology is down.
  No format changes. A controller of `d0ca6e42` keeps the bug, so upgrade all admin hosts.
- **Limits:** Only a joint cell shows whether a standby reaches the joining member, so one that does not cannot win for about 10 s, instead of a minute.
  The abort needs a running controller, and by count takes about 4 s after a host's silent failure, which short leases may not have. A lookup client's report can take two waves ([bug 831](../open/bug-831-wave-before-path-evidence.md)).
