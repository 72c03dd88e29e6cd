# Bug 54: one server could not take over 150,000 leases

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** With 150,000 to 500,000 leases the lag p99 was 8 to 13 s, and up to 525,948 new leases expired.
- **Cause:** Not traced apart from the overload of the first engine, in which every operation retransmitted itself.
- **Fix:** New terms are renewed in groups, ahead of acquisitions; see [second-engine.md](../../decisions/second-engine.md) and [agent-mass-takeover.md](../../decisions/agent-mass-takeover.md).
- **Test:** `test/protocol`: `TestOneServerTakesOverManyLeases` and `TestServerWithManyLeasesRestarts`. `internal/frontend/agent/e2e`: `TestFullAgentRestarts`.
- **Cost:** The second engine makes about half as many acquisitions per core.
