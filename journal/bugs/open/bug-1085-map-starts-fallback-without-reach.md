# Bug 1085: a new map delayed the failover of a holder that receives no datagrams (partly open)

- **Found by:** an independent tester (a model), who read the fix of bug 1081. No release had it.
- **How it showed:** In the testbed, such a holder got a map that retired its monitor, and its standby did not take over. On real processes with a timeout of 2 s, takeovers took 7.3 to 9.9 s.
- **Cause:** `Tracker.SetMap` began a fallback without evidence of reach (F11), so the holder's requests became plain and no monitor reported it.
- **Fix:** An owner at risk changes its monitor at once, as before bug 1081.
- **Test:** `TestNewMapDoesNotDelayFailoverOfHolderThatOnlyTransmits`.
- **Still open:** A second tester found two cases on real processes. An owner that is not yet at risk falls back, and its takeover takes 9.2 to 9.9 s; that window is a third of the timeout plus a beacon period.
  For an owner at risk, the deregistration cancels the pending report, so 15 of 28 takeovers took 4.7 to 6.0 s instead of 2 s, as they did before bug 1081's fix.
- **Why it stays:** Without the fallback, a map that retires a monitor ended healthy terms, which is worse. A fallback only after another acceptor has answered has not been tried.
- **Marked test:** `TestNewMapDoesNotDelayFailoverOfHolderThatIsNotYetAtRisk`.
