# Bug 511: the restart of a peer ends a session with its new process

- **Found by:** intermittent failures of `TestSlowReadOfSecondaryNeitherDelaysWritesNorEndsSession`.
- **Cause:** Only pings compared the incarnation of a server. A session that began before the next ping was ended by it, and the resynchronization then waited for the backoff.
- **Fix:** Every report carries the incarnation (`3e9582c`). That made the first call of a term end its own attempt, so the term began without a copy that answered, made it stale, and missed a rollback that it would have revealed. Such an attempt is now repeated at once.
- **Test:** `TestLatePingDoesNotEndSessionWithRestartedServer` and `TestTermAfterRestartOfPeerKeepsItsCopyCurrent` in `replica`. Each fails without its part of the fix.
