# Bug 389: an unattended push also ends the catch-up for cells of later versions

- **Found by:** a developer (a model), while fixing [bug 385](../fixed/bug-385-follow-revives-retired-spares.md).
- **How it shows:** In the deterministic harness. Two members of cell B are off. The other three join cell A and leave it again, and one member of A misses the second change. The three restart wiped,
  partitioned from every current map, beside the three outdated acceptors and a store that lacks both changes. B's two members confirm the push. The three then fetch the
  map of A's outdated member and vote in its retired configuration, which allows two primaries. By reasoning, a cell that a later version has added has the same effect.
  The test chooses the member sets itself. One attempt on real processes did not reach this state, because the planner changed cell B too.
- **Cause:** A confirmation covers the target's cells in the store's version. The push satisfies C4 for every cell of every version.
- **Fix:** None in the first design.
- **Test:** `internal/membership/reconfig`, expected to fail: `TestUnattendedPushCoversOnlyConfirmedCells`.

## What was tried

Requiring every cell's confirmation for every unattended push prevents the test's case. But while one pod is down, the service then recovers no cell of any other pod (promise 39):
on real processes, 0 of 30 volumes were held 25 s after a wipe, and 30 without that rule. Cells that the store does not know would still not be covered.

A complete fix is a second kind of push, which satisfies C4 only in the confirmed cells and leaves the directory provisional. It was not built. It changes the signed request and the status,
and needs a stored list of those cells, or a recovered acceptor would need peers after each restart (promise 70).

## Final fix

Pushes are gone. A wiped acceptor votes only under a map that enrols its new directory (M2).
See [the decision](../../decisions/map-consensus.md), and `TestWipedAcceptorsDoNotVoteUnderMapOfOutdatedMember` in `internal/membership/controller`.
