# Bug 44: cells with too many empty state directories needed an operator

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** With three wiped members, or one wiped and two down, nothing was granted until someone ran `map push`.
- **Cause:** C4 needs peers with stored maps or a push, and nothing pushed by itself.
- **Fix:** The deployment runs `map push --follow` as the service `volease-map-push`.
- **Test:** `test/runbooks`: `TestWipedAcceptorsRecoverAfterKeyRotation`.
  `internal/membership/reconfig`: `TestUnattendedPushRecoversWipedMajority`. Expected to fail: `TestUnattendedPushRecoversWipedCell`.
- **Cost:** One status request per acceptor and second. The recovery needs a running admin host.

## What the first design left open

With fewer than two of five members (one of three) that answer with a stored map, a person must run `map push`. The service first
recovered that case too, and gave two holders ([bug 153](../fixed/bug-153-returning-admin-host.md)). It cannot tell wiped members from wiped
members that another store has retired.

## Final fix

The controller enrols wiped acceptors with a majority of all acceptors, whatever their cells have left. Without that majority, `cluster recover` is needed by design.
See [the decision](../../decisions/map-consensus.md), and `TestWipedPodVotesAfterRestartWait` in `internal/membership/controller`.
