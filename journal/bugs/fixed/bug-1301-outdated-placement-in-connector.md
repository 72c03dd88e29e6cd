# Bug 1301: the connector reported a failed path to a removed copy

- **Found by:** an independent tester (a model), on real processes. `d0ca6e42` has it too.
- **How it showed:** After `add-copy c` and `remove-copy b`, the path between the VM host and the primary failed. A write was still pending after 140 s.
- **Cause:** The connector learned the placement only with a new session, so its reports went to `b`.
- **Fix:** The response to each read and write has the placement. For idle volumes, `Connector.FollowPlacement` asks the known servers every 10 s.
- **On real processes:** The write completed after 4.5, 4.9 and 5.1 s.
- **Cost:** About 130 bytes in each response, and one call per copy every 10 s.
- **Limit:** An idle connector misses the change if all servers that it knows fail or lose their copies within those 10 s ([bug 1322](../open/bug-1322-connector-knows-no-server.md)). The placement of `serve` has no version, and still needs a session.
- **Test:** `TestFailedPathIsReportedThroughAddedCopy` in the example.
