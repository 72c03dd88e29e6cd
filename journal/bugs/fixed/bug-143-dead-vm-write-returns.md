# Bug 143: a dead VM's write replaced an acknowledged one of its successor

- **Found by:** an independent tester (a model), while trying to break the fixes of bugs 90 and 126.
- **How it showed:** A VM was killed on a partitioned host with a write in flight, and restarted elsewhere. When the partition healed, the old connector opened a new session and repeated the write.
- **Cause:** nbdkit finishes the requests of a client that has gone, so the connector never learned of it.
- **Fix:** Each NBD connection has its own nbdkit, which is killed at the hangup. The connector checks its request after opening a session. A VM that still runs on the old host is a second writer, which nothing here excludes.
- **Test:** `TestWriteOfDeadVMIsNotRepeated`.
- **Cost:** One process and one thread per NBD connection.
