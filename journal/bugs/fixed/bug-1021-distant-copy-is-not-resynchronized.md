# Bug 1021: a copy with a round trip above 1 s was never resynchronized

- **Found by:** an independent tester (a model), in the fix of [995](bug-995-addition-succeeds-after-term.md).
- **How it showed:** With 1.2 s per round trip and `--peer-timeout 5s`, a returning copy stayed stale.
- **Cause:** The exchange of the placement precedes a resynchronization, and had a fixed timeout of 1 s.
- **Fix:** The calls of a copy that wait for heartbeats allow at least the peer timeout.
- **Test:** `TestDistantCopyGetsPlacementBeforeResynchronization` in the example's `store`.
- **Cost:** An exchange with a hung disk ends two peer timeouts later.
