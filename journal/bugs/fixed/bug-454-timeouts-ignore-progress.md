# Bugs 454 and 455: the example's timeouts ignore progress

- **How it showed:** One dead TCP connection froze a volume for 939 s (454). A write of 64 MiB at 400 Mbit/s made a healthy secondary stale (455).
- **Cause:** The connector's calls had no timeout, and the primary's had a deadline that did not depend on their size.
- **Fix:** Every call times out when its socket has delivered or received no data packet for a while. A primary sends interim responses while it works, so that a slow request is not taken for a dead connection.
  A failed call closes the idle connections to that server. The connector splits requests into 1 MiB.
- **Tests:** `TestWriteWithoutResponseIsRepeated`, and in `test/replicas`, `TestWritesContinueWhenRequestsDoNotReachPrimary` and `TestSlowLinkKeepsSecondaryCurrent`.
