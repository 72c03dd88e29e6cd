# Bug 742: terms stayed suspended for up to 2.3 s after a stall of the acceptors

- **Found by:** an independent tester (a model).
- **How it showed:** In 86 of 312 recoveries in which the monitor resumed first.
- **Cause:** The reply that ended the lapse answered an old beacon, so the owner was still at risk, and sent no round for coverage. The end of the risk requested none.
- **Fix:** It requests one.
- **Test:** `TestTermResumesWhenRiskEndsAfterLapse`.
