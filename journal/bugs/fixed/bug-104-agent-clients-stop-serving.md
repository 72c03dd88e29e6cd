# Bug 104: clients that followed agent.md stopped serving

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A C client kept a lease after `REASON_NO_STANDBY`, and could never use it. | Nothing undid `volease_lease_stop`. | `volease_lease_resume`. | `TestHeaderResumesAfterStop` |
| After a lost `KeepAlive` response, the client lacked a deadline, grant or stop notice for up to 3 s. | The agent timed the next response as if the last one had arrived. | The delay follows the deadline before the latest. A change is repeated after 200 ms, and then after half of its age. | `TestChangeIsRepeatedAfterLostResponses`, `TestRetryIsAnsweredBeforePreviousDeadline` |
| A waiting call missed a change if a later one, even a cancelled one, had named its lease. | A lease had one subscription. | A change wakes every waiting call. | `TestChangeWakesEveryWaitingKeepAlive` |
| One unavailable cell ended all leases of a batch `Acquire`. | The keep-alive timeout ran while the client waited for its lease IDs. | It does not run during `Acquire` or `Transfer`. | `TestUnavailableVolumeDoesNotEndOthersOfItsAcquire` |

Acknowledgements in the requests would be exact, but would not help released clients. A new connection is no sign of a loss, because
some clients open one for each call and a proxy hides it.

**Cost** (by reasoning). With 10 s leases, a waiting client makes about six more calls in the 7 s after a change, and otherwise one
every 2.1 s instead of every 2.8 s.
