# Bug 206: the nbdkit of a killed connector answered EIO

- **Found by:** an independent tester (a model).
- **How it showed:** `qemu-io` with `reconnect-delay=20` reported a failed write in 6 of 6 kills of the connector, although it restarted at once.
- **Cause:** nbdkit wrote to the client's socket, and outlived the connector long enough to report its failed HTTP request.
- **Fix:** The connector relays nbdkit's replies, so none follows its exit. 0 of 6 kills now cause an error.
- **Test:** `TestNbdkitWritesOnlyToConnector`.
- **Cost:** Each reply passes through a pipe. The effect on throughput was not measured.
