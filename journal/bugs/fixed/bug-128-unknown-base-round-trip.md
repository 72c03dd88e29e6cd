# Bug 128: a new or busy server acquired slowly on a long path

- **Found by:** an independent tester (a model).
- **How it showed:** 6,000 volumes took 18 s at 45 ms each way. It was never released.
- **Cause:** The base round trip was 0 until three heartbeats of an idle node, so the window treated the path as a queue.
- **Fix:** The first heartbeat sets it. For a busy node it is at most the shortest round trip to any peer.
- **Tests:** `TestNewServerOnLongPathAcquiresManyVolumesInTime`.
- **Cost:** A server that starts behind a queue has too large a window until its first shorter sample.
