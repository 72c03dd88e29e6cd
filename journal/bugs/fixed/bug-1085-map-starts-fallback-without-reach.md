# Bug 1085: a new map delayed the failover of a holder that receives no datagrams

- **Found by:** an independent tester (a model), who read the fix of bug 1081. No release had it.
- **How it showed:** In the testbed, such a holder got a map that retired its monitor, and its standby did not take over. It was not run on real processes.
- **Cause:** `Tracker.SetMap` began a fallback without evidence of reach (F11), so the holder's requests became plain and no monitor reported it.
- **Fix:** An owner at risk changes its monitor at once, as before bug 1081.
- **Test:** `TestNewMapDoesNotDelayFailoverOfHolderThatOnlyTransmits`.
- **Cost:** Such an owner has a lapse. One that loses its datagrams at most 250 ms before the map is not yet at risk, and still has plain failover.
