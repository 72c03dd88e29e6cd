# Bug 93: running clients missed the replacement of all acceptors

- **Found by:** an independent tester (a model).
- **How it showed:** A standby never took over, and after a forced replacement no holder came back. The second engine had cured the standby and the watcher, whose heartbeats and polls get replies. Idle clients and forced replacements remained.
- **Cause:** Only a reply announced a map, and `map_file` and `acceptors` were read once.
- **Fix:** A client that hears from no acceptor asks one for its version each renewal interval. Every client polls `map_file` and its configuration file.
- **Tests:** `TestRunningClientsFollowReplacementOfAllAcceptors`, `TestClientThatKnowsNoRunningAcceptorFollowsItsFiles`, `TestVersionCheckerAddsBoundedLoad`.
- **Cost:** By arithmetic: 60,000 idle clients send 20,000 small datagrams per second to all acceptors together, and an isolated one searches once a minute. Each client has one more wake-up per interval, and two `stat` calls per 2 s.
