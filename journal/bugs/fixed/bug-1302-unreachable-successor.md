# Bug 1302: a volume stayed on servers that its VM host did not reach

- **Found by:** an independent tester (a model), on real processes. `d0ca6e42` has it too.
- **How it showed:** The VM host reached a current copy, but a write was still pending after 140 s. (a) The primary had restarted, and so handed over to an unreachable secondary.
  (b) The paths to two of three servers had failed. (c) Only their TCP had failed, and the volume alternated between them.
- **Cause:** A lookup needs a path to the holder, so the connector did not learn the new term, and its reports named the old one. A report led to a handover to any standby.
- **Fix:** A request that has waited for 2 s asks the volume's servers for a lookup. A server that forwards a report names itself, and the primary prefers it as the successor.
- **On real processes:** In three runs each, the write completed after 6.5 to 7.3 s (a), 5.2 to 6.1 s (b) and 5.2 to 5.9 s (c).
- **Cost:** One lookup per copy every 2 s while a request waits. Servers of `d0ca6e42` refuse the new call and ignore the name.
- **Limit:** A connector that starts while it cannot reach the primary knows no server, and waits ([bug 1322](../open/bug-1322-connector-knows-no-server.md)). A report that reaches the primary directly names no successor.
- **Test:** `TestVolumeReturnsFromPrimaryThatLookupsMiss` and `TestVolumeMovesToOnlyReachableCopy` in the example.
