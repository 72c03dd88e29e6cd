# Bug 44: cells with too many empty state directories needed an operator

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** With three wiped members, or one wiped and two down, nothing was granted until someone ran `map push`.
- **Cause:** C4 needs peers with stored maps or a push, and nothing pushed by itself.
- **Fix:** The deployment runs `map push --follow` as the service `volease-map-push`.
- **Test:** `test/runbooks`: `TestWipedAcceptorsRecoverAfterKeyRotation`.
- **Cost:** One status request per acceptor and second. The recovery needs a running admin host.
