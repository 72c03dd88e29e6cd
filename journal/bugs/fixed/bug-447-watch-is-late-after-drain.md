# Bug 447: watches were up to 4 s late after a drain, and skipped terms

- **Found by:** an independent tester (a model), on real processes. 300 volumes changed their holder six times, 2 s apart, and `watch` omitted 472 of 2,100 terms.
- **Cause:** To protect a drain's handovers, the holder dropped its notifications, or sent 64 terms to each of 16 watchers a second later. All others waited for the
  relay's next report, and then for another second. The documents also promised every change, which a watch of the current holder cannot give.
- **Fix:** The holder collects the ended terms for 250 ms, waits until its releases have left, and then notifies every watcher, 16 per 5 ms. A watcher with 64 or more
  ended terms asks again about all terms of that holder, so former watchers still cost two datagrams each ([bug 112](bug-112-readers-delay-handovers.md)). The documents say that shorter terms can be skipped.
- **Rejected:** Listing every ended term to every watcher. 16 former watchers of 2,000 terms would get over 500 datagrams, which reopens bug 112.
- **Tests:** `TestDrainReachesWatchersAfterItsHandoversAndWithinOneSecond`, which replaces a test that demanded the silent second, and `TestDrainingServerFindsItsSuccessorsWithinOneSecond`.
- **Cost:** A drain sends one more datagram per watcher, and their queries begin 250 ms after it instead of 1 to 4 s.
