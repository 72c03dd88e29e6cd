# Bug 49: every lookup was "unknown" behind a firewall or NAT

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** With a default-deny firewall, rewritten source ports or a holder with two addresses, no lookup succeeded, and `status` said "ok".
- **Cause:** Lookups go to the holder, whose port the runbook did not open and whose replies could leave from another address.
- **Fix:** [network.md](../../../docs/reference/network.md) lists every flow, `advertised_address` covers NAT, replies leave from the address that was asked, and `explain` reports `holder_unreachable`.
- **Test:** `test/operations`: `TestLookupsBehindDefaultDenyFirewall`, `TestExplainNamesRewrittenSourcePorts` and `TestLookupReachesAdvertisedAddress`. `internal/node/transport`: `TestWildcardLoopRepliesFromTheRequestsDestination`.
- **Cost:** `explain` waits one renewal interval to tell an unreachable holder from a dead one.
