# Bug 110: a replay from another address redirected datagrams

- **Found by:** an independent tester (a model).
- **How it showed:** Lookups of a holder were "unknown", or its handovers late. The second engine had cured both, but a replay still redirected pushes to watchers, notifications and a relay's requests. Replays could also restart a query, and hide a relay's failure.
- **Cause:** These paths took the source or the arrival of any authentic datagram as news.
- **Fix:** Only a request with a later send time changes an address. A notification counts once per token, and a relay's request once per round. Replies count from their requests' send times.
- **Tests:** `TestReplaysChangeNoAddress`, `TestReplayedNotificationBeginsNoQuery`, `TestReplayedHeartbeatRequestsDoNotHideFailedRelay`.
- **Cost:** 8 bytes per peer, registration and watched volume.
