# Bug 886: one slow peer kept restarted acceptors from voting

- **Found by:** a tester (a model) who checked the fix of [bug 724](bug-724-volume-floors-stall-acceptors.md), which caused it. No release has it.
- **How it showed:** With 100,000 floors of single volumes and one peer that sent at 1 Mbit/s, an unrelated volume was granted 52 s after the
  restart waits (P4). Three single crashes, 16 s apart, ended all leases. The status and `explain` said that the acceptors voted.
- **Cause:** The first vote waited for as long as the pages of any peer kept arriving, and the status knew only the restart wait.
- **Fix:** The wait ends a fifth of a lease, at most 2 s, after the restart wait (`Keeper.findReadDeadline`). Later pages still raise their floors.
  The status and `explain` count that wait as part of the restart wait, and the refill begins after it. Waiting without a limit for only one
  complete read would still break P4 where just the slow peer has the floors.
- **Test:** `TestSlowReadOfVolumeFloorsDelaysFirstVoteByAtMostTwoSeconds` and `TestStatusShowsWaitForVolumeFloors`.
- **Cost:** A peer counts as reached, for the order of tokens, only with the pages that it delivers within 4.5 s at the default timing. Release
  `d0ca6e42` allows its single report 2.5 s. `WithMinToken` does not depend on either.
