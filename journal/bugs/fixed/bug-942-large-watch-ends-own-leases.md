# Bug 942: a large watch ended the leases of its own process

- **Found by:** an independent tester (a model), also in `d0ca6e42`.
- **How it showed:** A server with fast failover held 100 leases, and watched 300,000 to 500,000 volumes. All its leases ended when the watched server or an acceptor paused for 4 to 5 s.
- **Cause:** A relay's report, and the queries after a missing one, read all terms in one step of the event loop that also sends the beacons. That took 1.2 s.
- **Fix:** Both now run in [bounded steps](../../decisions/bounded-steps.md). The reproduction with 500,000 watches then lost no lease, and had no lapse.
- **Test:** `test/steps` measures the steps of a watcher. [Bug 950](../open/bug-950-long-steps-at-largest-sizes.md) has those that remain.
- **Cost:** None that was measured. With so many watches, reports were still up to 5.9 s apart.
