# Bug 580: an abandoned request ends the first session with a restarted peer

- **Found by:** one failure of `TestTermAfterRestartOfPeerKeepsItsCopyCurrent` on saturated CPUs.
- **Cause:** When a report revealed the peer's restart, the attempt still asked for a session, because its context ends asynchronously. It then abandoned that request and began again. If the abandoned request arrived second, it ended the new session, and the next write made a healthy copy stale. No data was at risk.
- **Fix:** The attempt ends before it asks for a session.
- **Test:** That test now also counts the requests for a session.
