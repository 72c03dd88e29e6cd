# Bug 362: an outdated dispute made `HasStandby` false for a live standby

- **Found by:** an independent tester (a model).
- **How it showed:** A standby withdrew and registered again while one acceptor was unreachable. During a later partition of the holder, 64 of 100 leases reported no standby.
- **Cause:** A regression of the fix of bug 312. `isStandbyDisputed` stayed set after the reports had returned, so a silent majority started a check that had to fail.
- **Fix:** A dispute counts only while a responsive member reports no standby, and ends with the report of the last such member.
- **Test:** `test/protocol`: `TestNewRegistrationEndsStandbyDispute`. On real processes all 100 leases keep the report.
- **Cost:** By reasoning: none.
