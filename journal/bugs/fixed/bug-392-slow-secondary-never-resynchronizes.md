# Bug 392: a slow secondary never completes a resynchronization

- **Found by:** an independent tester (a model). The fix of [bug 371](bug-371-slow-secondary-becomes-stale.md) had missed it.
- **How it showed:** Each synchronous disk operation of the secondary took 400 or 600 ms, with a peer timeout of 1 s. After a short partition every session timed out, and the volume froze when the primary was killed.
- **Cause:** Each resynchronization of `examples/replicated-volume` begins with `set-size`, which takes three synchronous operations, or four for a new size, but had one peer timeout.
- **Fix:** It gets four peer timeouts.
- **Other calls (by reading):** `mirror-write` takes one synchronous operation, and `adopt-generation` has a timeout for each of its two. `open-session` takes two for a new token, but finishes them after a timeout, so a retry succeeds. `get-generation`, `get-checksum` and `read-block` take none.
- **Test:** `TestSetSizeGetsPeerTimeoutForEachSync`.
- **Cost:** An idle primary repeats a lost `set-size` after four peer timeouts instead of one. Writes do not wait for it, and one that times out cancels it (reasoned).
- **Today:** The call is `begin-resynchronization`, and gets `syncsPerResize` (7) peer timeouts for the six syncs of `File.SetSize`, by reading. **No test covers that timeout** since the example was rewritten.
