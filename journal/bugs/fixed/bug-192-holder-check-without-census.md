# Bug 192: missing censuses counted as a cell without holders

- **Found by:** an independent tester (a model), while trying to break the fix of bug 165.
- **How it showed:** Servers did not reach the new members. From an admin host with a round trip of 520 ms, `map apply` exited with 0 and 50 of 50
  volumes froze. With 10% loss on that host's path, 4 of 23 changes were aborted only after all leases had expired.
- **Cause:** The holders were listed once, from the censuses that arrived within 1 s, and nothing checked how many had. The check before `publish` fell back on censuses from before `wait`.
- **Fix:** Every list of holders uses only new censuses, read with the client's normal timeouts. The joint version is withheld until a majority of each old set, or all of it that
  is not `--off`, has returned one. The later checks wait likewise, but not for members that answer no status call: a cell whose old majority is down needs the change to complete.
  The polls between push and abort get 1 s more than the median call of that list took.
- **Test:** `internal/membership/reconfig`: `TestJointVersionIsWithheldWithoutCensuses`, `TestChangeIsNotCompletedWithoutCensuses`. `internal/membership/operator`: `TestSurveyUsesNoEarlierCensus`.
- **Cost:** By reasoning: a member that hangs after its status call delays a list by the client's timeouts instead of 1 s. On a slow admin host, the abort comes later by one call's latency.

The probe version of [bug 95](bug-95-unusable-new-members.md) has since replaced the check after the joint push. In `internal/membership/reconfig`, this case is now in `TestJointVersionIsWithheldWithoutCensuses` and `TestChangeIsNotCompletedWithoutCensuses`.
