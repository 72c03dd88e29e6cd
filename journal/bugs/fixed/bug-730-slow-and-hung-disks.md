# Bug 730: slow disks never finished a resynchronization, and a hung one leaked sockets and blocked commands

- **Found by:** an independent tester (a model).
- **How it showed:** With 500 ms per sync on both servers, every resynchronization timed out. With a frozen file system, 20 volumes added 760 descriptors in 40 s, and `add-copy` and `remove-copy` never returned.
- **Cause:** A chunk had a fixed peer timeout. An abandoned request for a session kept waiting for the fence. Heartbeats kept `start-copy` and `delete-copy` alive.
- **Fix:** A chunk gets the peer timeout beyond the last local write, and the disk timeout too while no request waits behind it. Requests for a session and updates of a placement wait only as long as their callers. Both calls have a deadline.
- **Test:** `TestChunkExceedsPeerTimeoutOnlyWhileNoRequestWaits` and `TestExchangeEndsAlthoughHungServerSendsHeartbeats` in the example's `store`, and `TestAbandonedRequestForSessionDoesNotWaitForHungDisk` in `replica`.
- **Cost:** `remove-copy` warns about leftover files if a deletion takes over 10 s.
