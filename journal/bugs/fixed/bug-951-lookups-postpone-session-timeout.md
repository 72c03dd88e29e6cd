# Bug 951: another client's lookups postponed the failover of a hung client

- **Found by:** an independent tester (a model), before the release.
- **How it showed:** Beside 4,000 concurrent lookups, the leases of a stopped agent client moved after up to 9.6 s instead of 0.4 s.
- **Cause:** Each call that waited 20 ms for its admission ([bug 536](../open/bug-536-saturated-agent-lapses.md)) restarted the timeouts of all sessions. A `Heartbeat` does not wait in that queue.
- **Fix:** Only the call's pass through the run queue counts for all sessions. Its wait for a slot counts for the sessions on its own connection, whose flow-control window its body can fill.
- **Tests:** `TestFloodWaitsForAdmissionAndDelaysNoLeaseCall` and `TestLongRunQueueIsOverload`. [Bug 1060](bug-1060-overload-postpones-session-timeout.md) has replaced this rule.
- **Cost:** Two atomic additions and two clock readings per call. A hung client's timeout begins once its own queued calls are admitted.
