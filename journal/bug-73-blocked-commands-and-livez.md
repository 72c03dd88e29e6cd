# Bug 73: idle connections delayed `/livez`, and commands outlasted SIGTERM

**Found by** a review of the release.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 64 idle connections delayed `/livez` by 10 s | The listener stopped accepting | It evicts; see [bug 109](bug-109-truncated-control-requests.md) | `TestIdleAndWaitingConnectionsDoNotDelayLivez` |
| `cluster init` ignored SIGTERM | The signal only ended a context, which reading the topology and building the map do not take | The process exits 1 s after the signal. Writing the files stops at once, and removes them. | `TestClusterInitEndsOnSIGTERMWhileBlocked` |
| `watch` and `lookup -` did too, with a full pipe | The same, in a write | The same exit | `TestStreamingCommandsEndOnSIGTERMWithFullPipe` |

**Cost.** Output that its reader has not taken 1 s after the signal is lost.
