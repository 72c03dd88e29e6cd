# Bug 740: a dead monitor froze every volume if the remaining majority was in the servers' rack

- **Found by:** an independent tester (a model).
- **How it showed:** With acceptors in the racks r1, r1 and r2, the death of the third left the servers of r1 without a valid lease for good.
- **Cause:** Replies from the owner's own rack began no fallback, and only other racks provide monitors.
- **Fix:** Such a reply counts if that rack has a majority of a cell in use. Every reachable majority is either of that kind, or has a member elsewhere.
- **Tests:** `TestMajorityInOwnRackOutlastsAllMonitors`. `TestIsolatedRackWithMinorityCausesNoFallback` checks the other side.
- **Cost:** Such a server has plain leases until an acceptor in another rack answers.
