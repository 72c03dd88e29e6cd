# Bug 1060: a lasting flood of calls postponed the failover of a hung client

- **Found by:** an independent tester (a model), as a regression of the fix of [bug 951](bug-951-lookups-postpone-session-timeout.md).
- **How it showed:** A session's heartbeats stopped. Beside lookups on its own connection, its leases moved up to 3 s late, and up to 4 s late beside a flood over 1,000 other connections.
- **Cause:** Each sign of an overload restarted the whole timeout: any call that awaited admission on the session's connection, and each delay of 20 ms. One sign per timeout postponed it for 10 s.
- **Fix:** Each cause adds a bounded time, and only a lapse restarts the timeout.
  - The agent's longest delay counts six times, once for each wait of a `Heartbeat` for the scheduler.
  - A call waits for admission after its body was read, so it cannot fill the flow-control window. `admissionBacklog` is gone.
  - Each call that the connection delivers instead of the `Heartbeat` adds 250 us, up to one more grace period.
- **Tried:** Without the last rule, a healthy client with 4,000 callers on one connection lost its session in 6 of 6 trials. Its `Heartbeat` waits about 400 ms in the client's own HTTP/2 transport,
  while the agent's queues are short. The agent cannot tell that from a stopped loop beside 100 callers, and a lost lease is worse than a later failover.
- **Tests:** `TestLastingOverloadPostponesSessionTimeoutOnce`, `TestCallIsReadBeforeItWaitsForAdmission` and `TestCallsPostponeOnlySessionOfSameConnectionByBoundedTime`.
- **Cost:** If a client saturates the connection of its stopped heartbeats, its leases move after 0.8 s instead of 0.45 s. A call that waits for admission counts against its `requestQuota`.
