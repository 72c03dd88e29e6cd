# Bug 727: the waiters of crashed processes froze a volume

- **Found by:** an independent tester (a model).
- **How it showed:** After 300 waiting processes of one volume had crashed, a handover to a healthy standby took 13 to 31 s, and `explain` said
  that no server asked for the lease. After 100 crashes it took 1.4 s.
- **Cause:** Dead waiters counted towards the limit of 256 until their sessions ended, after 30 s. Below the limit, the promises to those that had
  not yet missed a heartbeat filled the acceptor's window of 48 datagrams, and the live standby's waited behind them.
- **Fix:** A full list evicts the waiter that has been silent longest, if it has missed a heartbeat. Should that server return, its next request
  starts a new session, so it registers again, also with release `d0ca6e42`. The session is not ended at the eviction, because its coverage (F4)
  and its groups must last. The promises of a handover's last turn overdraw the window. `explain` names the members that refuse waiters.
- **Test:** `test/protocol/crashed_waiters_test.go`, and `TestFullWaiterListIsExplained`.
- **Cost:** An evicted server that returns sends that member all its state again. A handover that six waiters have missed sends up to 250
  datagrams at once. The control API's record has a new field.
- **Limits:** An acceptor cannot tell a crash from a live waiter until a heartbeat is missed. Such waiters still delay a handover by up to 760 ms,
  and 256 of them refuse a new standby, which asks again at each tick. The refused server itself logs nothing.
