# Bug 1182: a full agent exited more than 13 s after SIGTERM

- **Found by:** an independent tester (a model).
- **How it showed:** With 200,000 leases, a paused client and a cluster on three CPUs, the agent exited after 14.1 to 16.8 s.
- **Cause:** The releases begin at the client's last deadline, and their CPU time grows with the leases. Only the last wait of the shutdown had a timeout.
- **Fix:** The process exits 12.5 s after the signal, whichever step is running, and logs a warning before. That is as safe as a crash. A timeout in
  `Agent.Close` would not be: the `Client.Close` that follows would release leases whose deadlines may not have passed.
  On a loaded machine, it exits after 12.7 and 12.9 s instead of 15.8 and 16.4 s. The standby has all leases after 23 and 24 s instead of 27 and 31 s.
- **Test:** `TestSlowShutdownDoesNotDelayExitOfAgent` and `TestAgentExitsDuringBlockedShutdown`.
- **Cost:** The leases that are not released by then expire, which takes up to one lease duration.
