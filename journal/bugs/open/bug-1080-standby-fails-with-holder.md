# Bug 1080: a failover takes 400 ms longer if the first standby fails too

- **Found by:** the audit, once it judged each takeover instead of their median.
- **How it shows:** On real processes, two servers failed together. Of 129 volumes for which both were candidates, 45 took 670 to 950 ms, instead of about 600. All 812 others took under 600 ms.
- **Cause:** Their monitors report them up to a beacon period apart. A member promises the volume to the first standby in between, and the second waits for `SecondWaiterDelay` (S4).
- **Test:** `TestFailoverPassesStandbyThatFailsWithHolder`, which is expected to fail, within 1 s.
