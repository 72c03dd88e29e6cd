# Bug 888: three or more crash loops still switched fast failover off

- **Found by:** a tester (a model) who checked the fix of [bug 722](bug-722-crash-loops-disable-failover.md).
- **How it showed:** With four daemons in crash loops, the takeover from a fifth server took 7.1 to 9.6 s instead of 0.4 s.
- **Cause:** Each process selects its own monitor, so a monitor rarely sees the successor of a dead one. The last process of each loop counted
  as a silent server (F9).
- **Fix:** The newest process of a name is no symptom either while it is overdue, if the monitor knows two replaced ones (`symptoms.update`).
  One would also match a fleet that has just restarted. Selecting the monitor by name would need new clients, and would put all processes
  that share a name on one monitor.
- **Test:** `TestCrashLoopsThatChangeMonitorsDelayNoReport` and `TestCrashLoopsThatChangeMonitorsDelayNoFailover`, and
  `TestMassSilenceAfterRestartsIsNotReported` for the opposite mistake.
- **Cost:** One map entry per name with a replaced process.
- **Limits:** A loop counts as one silent server while its monitor has seen fewer than three of its processes within 11 s.
