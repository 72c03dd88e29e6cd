# Bug 42: a slow consumer missed watched volumes

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** A consumer that slept for 4 s between calls got about 64 of 5,000 volumes in two calls of three. 4,271 were never reported in 45 s.
- **Cause:** `Watcher.Next` dropped the outdated answers and returned as soon as the first new ones arrived.
- **Fix:** A call waits for the new answer of every volume that is due.
- **Test:** `TestSlowConsumerGetsEveryVolumeInEachCall`.
- **Cost:** Such a call lasts until the slowest holder has answered or timed out.
