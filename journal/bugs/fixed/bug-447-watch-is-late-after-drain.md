# Bug 447: watches were up to 4 s late after a drain, and skipped terms

- **Found by:** an independent tester (a model), on real processes. 300 volumes changed their holder six times, 2 s apart, and `watch` omitted 472 of 2,100 terms.
- **Cause:** To protect a drain's handovers, the holder dropped its notifications, or sent 64 terms to each of 16 watchers a second later. All others waited for the
  relay's next report, and then for another second. The documents also promised every change, which a watch of the current holder cannot give.
- **Fix:** The holder waits until no term has ended for 700 ms and its releases have left, and then notifies every watcher, 16 per 5 ms. A watcher with 64 or more
  ended terms asks again about all terms of that holder, so former watchers still cost two datagrams each ([bug 112](bug-112-readers-delay-handovers.md)). The documents say that shorter terms can be skipped.
- **Rejected:** Listing every ended term to every watcher. 16 former watchers of 2,000 terms would get over 500 datagrams, which reopens bug 112.
- **Failed:** Shorter delays. In the simulated `flapping-rack-fail-back`, the queries then share the rack's bottleneck with unfinished handovers. With 250 ms some took 1.11 s, and with 500 ms
  165 were late (p99 1,067 ms). With 600, 700 and 1,000 ms none was (p99 952, 984 and 981 ms).
  Shortening the second that follows a report's invalidation of a whole slot made one handover of `fleet-reelection-low-bandwidth` take 1.04 s.
- **Tests:** `TestDrainReachesWatchersAfterItsHandoversAndWithinOneSecond`, which replaces a test that demanded the silent second, and `TestDrainingServerFindsItsSuccessorsWithinOneSecond`.
- **Cost:** A drain sends one more datagram per watcher, and their queries begin 700 ms after it instead of 1 to 4 s. A server with over 900 watchers needs more than the second.
