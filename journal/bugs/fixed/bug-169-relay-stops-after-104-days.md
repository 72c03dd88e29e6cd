# Bug 169: relayed confirmation stopped after 104 days of uptime

- **Found by:** an independent tester (a model), with acceptors in a time namespace.
- **How it showed:** Clients discarded every report of such a relay, and asked each holder about each volume instead: 145 datagrams per interval instead of 24. No answer was wrong.
- **Cause:** A clock reading in nanoseconds was limited to the highest ballot counter, 2^53 - 1. Simulated clocks began below 42 days.
- **Fix:** It has the limit of the other clock readings, 146 years. A run of the protocol, lookup and reconfiguration tests with 10 years of uptime showed no other such limit.
- **Test:** `TestRelayOnHostWithLongUptimeConfirmsWatches`.
- **Cost:** None.
