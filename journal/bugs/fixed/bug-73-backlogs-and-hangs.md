# Bug 73: backlogs and hangs

## Cancelled `Acquire` calls built a backlog

**Found by** a review of the release, and reproduced on real processes.

**Symptom.** 200 callers sent `Acquire` for 200 volumes each and cancelled it after 5 ms. The agent grew to 1.1 GB, and a `KeepAlive` waited
for 7 to 14 s, which would have cost every other client its leases.

**Cause.** Calls queued at the table's mutex, which a cancelled call cannot leave. Each then started and withdrew all its acquisitions, and
its lease IDs stayed for a keep-alive timeout.

**Fix.** `Acquire` calls queue at a semaphore, which a cancelled call leaves, so at most one of them competes with `KeepAlive` for the mutex. The
lease IDs of a cancelled call are dropped at once. Under the same load the agent stayed below 80 MB, and `KeepAlive` took at most 120 ms.
Both runs shared three cores with other work.

**Tests.** `TestCancelledAcquireLeavesQueueWithoutAcquiring` and `TestCancelledAcquireLeavesNoLeaseID`.

**Cost** (by reasoning). None to speak of: the mutex already admitted one call at a time.

## Idle connections delayed `/livez`, and commands outlasted SIGTERM

**Found by** a review of the release.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 64 idle connections delayed `/livez` by 10 s | The listener stopped accepting | It evicts; see [bug 109](bug-109-truncated-control-requests.md) | `TestIdleAndWaitingConnectionsDoNotDelayLivez` |
| `cluster init` ignored SIGTERM | The signal only ended a context, which reading the topology and building the map do not take | The process exits 1 s after the signal. Writing the files stops at once, and removes them. | `TestClusterInitEndsOnSIGTERMWhileBlocked` |
| `watch` and `lookup -` did too, with a full pipe | The same, in a write | The same exit | `TestStreamingCommandsEndOnSIGTERMWithFullPipe` |

**Cost.** Output that its reader has not taken 1 s after the signal is lost.
