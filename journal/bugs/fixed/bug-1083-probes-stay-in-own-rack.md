# Bug 1083: an owner at risk probed acceptors whose replies it ignores

- **Found by:** `volease-bench random --failover --transitions`.
- **How it showed:** With two racks and a round trip of 30 ms, a server lost its leases when its monitor and another acceptor were cut off.
- **Cause:** Each probe goes to three members. A reply from the owner's own rack starts no fallback (F8), so a probe could be useless, and the next came 100 ms later.
- **Fix:** Probes and replies share one predicate, `Tracker.IsEvidenceOfReach`.
- **Test:** `TestFirstProbesReachLastAcceptorInAnotherRack`.
- **Cost:** None.
