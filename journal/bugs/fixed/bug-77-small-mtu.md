# Bug 77: a small MTU cost leases, and a small `rmem_max` went unnoticed

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** With an MTU of 1,000 bytes and fragments dropped, a simulated drain and rack failure lost 5,368 to 5,846 of 12,000 leases.
- **Cause:** Heartbeats and probes are small and passed, so a peer counted as responsive, and each full datagram was sent again at the same size.
- **Fix:** A channel that loses large datagrams and gets answers to small ones changes to 548 bytes, and so do the replies (N8). Padded probes end that, so random loss
  limits a path only briefly. After seven unanswered ones a client logs the cause. Acceptors and clients check their receive buffers at the start.
- **Tests:** `TestLeasesAreKeptOnPathThatDropsLargeDatagrams`, `TestSizeLimitIsReportedAndEndsWithItsCause`, `TestSmallReceiveBufferIsReported`.
- **Cost:** Two header flags. A limited path needs about 2.5 times the datagrams for bulk work, and carries a padded one each minute.

On real processes with an MTU of 1,000 bytes and no reassembly, 12 servers had won only 2,863 of 6,000 leases after 75 s. They now win all, and keep every promise through a drain and a rack's failure.

The simulated scenario now loses no lease at 1,000 and 576 bytes, with five seeds each. Each pair of nodes needs 600 ms to find the limit, so up to a third of that drain's
handovers were late, and 3 to 6% of the lookups unknown. Such a path is outside "can talk". One large entry of a relay still exceeds the limit.
