# Bug 205: the example failed reads of the block before an unreadable one

- **Found by:** an independent tester (a model).
- **How it showed:** With block 100 of the sole copy unreadable, a read of block 99 got EIO. If the connector's standard error was a full pipe, it got no reply.
- **Cause:** The connector passed on the extra byte that nbdkit asks for. nbdkit shared the connector's standard error, and logs a failure before it replies.
- **Fix:** The connector omits an extra byte that begins a sector. nbdkit logs through a bounded queue.
- **Tests:** `TestSectorBeforeUnreadableOneIsReadable`, `TestNbdkitWritesOnlyToConnector`.
- **Cost:** While the log is blocked, nbdkit's messages after the first 256 are dropped.
