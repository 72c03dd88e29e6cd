# Bug 1085: a new map delayed the failover of a holder that receives no datagrams

- **Found by:** two independent testers (models), who read the fix of bug 1081 and the first fix of this bug. No release had it.
- **How it showed:** Such a holder got a map by TCP that retired its monitor. On real processes with a timeout of 2 s, takeovers took 7.3 to 9.9 s.
- **Cause:** `Tracker.SetMap` began a fallback without evidence of reach (F11), so the holder's requests became plain and no monitor reported it.
- **What failed:** At first, an owner at risk changed its monitor at once. Its deregistration cancelled the pending report, so 15 of 28 takeovers took 4.7 to 6.0 s.
  An owner that was not yet at risk still fell back, and its takeover took 9.2 to 9.9 s.
- **Fix:** A retired monitor puts the owner at risk. It keeps sending beacons to that monitor, probes other acceptors, and falls back at their first reply.
- **Test:** `TestNewMapDoesNotDelayFailoverOfHolderThatOnlyTransmits`, for both cases.
- **On real processes:** With a timeout of 2 s, all 13 holders that failed before the map were replaced in 1.98 to 2.07 s.
- **Cost:** The fallback begins one round trip later. A holder that fails during it has plain failover, as in any fallback; that took 9.4 s for the 14th holder.
