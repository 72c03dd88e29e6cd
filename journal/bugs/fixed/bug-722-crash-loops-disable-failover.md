# Bug 722: two crash loops switched fast failover off for healthy servers

- **Found by:** an independent tester (a model).
- **How it showed:** Two daemons in two racks each crashed three times a second. The takeover from a third server then took 7.5 to 9.9 s instead
  of 0.4 s, and no monitor reported anybody.
- **Cause:** A monitor counted each dead incarnation as an overdue owner for 11 s, so two servers looked like a mass silence (F9).
- **Fix:** An overdue owner is no symptom if another process with its name has registered since its last datagram (`owner.isReplaced`). It is
  still reported. Counting only the newest process of a name would be wrong, because processes that run side by side may share one.
- **Test:** `TestCrashLoopsDelayNoReportOfAnotherServer`, and `TestMassSilenceOfProcessesThatShareNamesIsNotReported` for the opposite mistake.
- **Cost:** One map entry per server name.
- **Limits:** A crash loop whose processes each have a new name still counts as many servers. Three or more crash loops were
  [bug 888](bug-888-crash-loops-change-monitors.md). The effect of a burst of load is
  [bug 885](bug-885-hold-down-outlasts-load.md).
