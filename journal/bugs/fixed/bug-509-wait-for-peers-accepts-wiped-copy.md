# Bug 509: `WaitForPeers` returns nil for a peer that was just wiped

- **Found by:** a test of the example store, which then asked each copy itself.
- **Cause:** The method answered from memory, and an idle primary tests a session only once per lease duration.
- **Fix:** It tests every session during the call. The example no longer compares generations.
- **Test:** `TestWaitForPeersWaitsForRebuildOfWipedPeer` in `replica`. It failed before the fix.
