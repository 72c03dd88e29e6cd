# Bug 279: a crashed acceptor's report kept `HasStandby` true

- **Found by:** an independent tester (a model).
- **How it showed:** One of five acceptors was killed, and the only standby's agent then exited. After 48 s, 272 of 500 leases still reported a standby.
- **Cause:** `HasStandby` counts the reports of the active members, but was computed only when a report arrived. If the last one came before the crashed member had left the active set, its report stayed in force.
- **Fix:** A change of the active set computes it again.
- **Test:** `test/protocol`: `TestStandbyReportOfCrashedMemberIsDropped`. On real processes, the count is 0 after 3.2 s.
- **Cost:** By reasoning, one comparison per lease in a pass that already visits it.
