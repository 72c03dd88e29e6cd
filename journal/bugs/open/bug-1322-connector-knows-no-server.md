# Bug 1322: a connector that knows no other server waits for an unreachable primary

- **Found by:** the developer (a model) of bugs [1301](../fixed/bug-1301-outdated-placement-in-connector.md) and [1302](../fixed/bug-1302-unreachable-successor.md), as the cases that they left.
- **How it shows:** The example's connector starts while the path to a healthy primary has failed. It waits until the path is repaired or the volume moves, although it reaches a current copy.
  The guide says that a server that is cut off needs no operator. By reading, an idle connector has the same problem if all servers that it knows are replaced within 10 s.
- **Cause:** It reports a failed path through the volume's other servers, and learns them only from a server. A lookup names only the holder.
- **Fix:** None was tried. The connector would need the servers from its command line, or from a file that it keeps.
- **Test:** `TestNewConnectorReportsUnreachablePrimary` in the example, which is expected to fail. It then requires that `transfer` ends the wait.
