# Fast failover through the agent

## Problem

With a failover timeout of 450 ms, a deadline that leaves the agent is at most about 390 ms away. A client therefore needs ten or more per second, and a `KeepAlive` with 5,000
leases takes 5 ms in gRPC and 41 ms in JSON. A hung client kept its leases for the keep-alive timeout of 10 s. A prototype passed on the ordinary
deadline of 10 s, which outlasted a suspension, and gave two primaries.

## Who opts in

| Option | Result |
| --- | --- |
| Each `Acquire`, with both kinds of leases on one agent | A report expires all records of an owner (F5), so one engine cannot have both. Two engines would need two server names. |
| Each `Acquire`, and the agent stays plain while any other lease exists | Not built. One `curl` call would silently turn fast failover off for the host. |
| The flag, and `Acquire` is refused without a session | Not built. It refuses clients that work correctly. |
| The flag, which no configuration file sets (chosen) | The old guide already has all that a suspension needs: `STATE_HELD` without a deadline, a new deadline after one has passed, and calls that the agent paces. |

The price is that a client which polls at its own slow pace is valid only part of the time on an agent with the flag. The guide and the changelog say so. A client without
a session keeps its keep-alive timeout, so its own pauses cost no lease.

## One deadline per process

| Option | Result |
| --- | --- |
| Short deadlines per lease | Kept for clients without a session. With 5,000 leases in gRPC, the agent used 9.2 and 10.3% of a core, and 3.5 to 4.0% with a session. |
| A process deadline alone | Unsafe: after a lapse, some leases resume and others end. |
| A process deadline that is the minimum over all leases | One suspended or expiring lease stops all others for up to 10 s. |
| The engine's liveness epoch, passed on | It begins at 1 in every agent process, so a restarted agent would validate old leases. Without a monitor it gives no deadline, and each lease would need short ones again. |
| A random epoch per session (chosen) | The agent promises each lease a long deadline within an epoch, and limits the session's deadline so that all promises hold. If one cannot hold, it begins a new epoch, which a lease joins when it is valid. |

While the liveness lease is healthy, a heartbeat reads no lease. Otherwise it reads each lease's deadline, and the calls stay the same. If only some leases are suspended,
the others are interrupted for one `KeepAlive`. Avoiding that needs two epochs in every client, and it takes a dead monitor and an unreachable cell at once.

A session's deadline has its own field names, so a client that sets `session_id` and ignores epochs never becomes primary. It has no absolute form, because the drift margin of a
duration is only 8 ms. The client draws the session's ID, so there is no call to open one, and no case for a restarted agent.

A model test draws lapses, renewals, ends and calls for three leases, and pairs every deadline that a client could have kept with every other. Thirteen mutations were
applied by hand. It fails with eleven, one needed a scripted test, and one changes no behaviour.

## The session's timeout

The agent answers after a fifth of the failover timeout, and ends the session four fifths after that. A client survives a pause of 360 ms in any phase.

Two runs with 5,000 leases and a failed client gave 476-563 ms in gRPC, 457-603 ms in C, and 525-670 ms with Go's JSON client, which misses the target of 600 ms. The
timeout takes 360 to 450 ms of that, and the rest grows with the leases: their release, the grants, and the standby's responses, each of which lists all its leases. A response with only the
changed leases would shorten the last part, and was not built. A shorter timeout would leave little margin for a pause of 300 ms.

## A busy client

`BenchmarkSessionBesideBusyClient` runs a healthy session with 500 leases beside a client that saturates the agent, on 4 cores in all. It counts the runs in which the session lost its leases.

| Load | First version | Cause | Change | Afterwards |
| --- | --- | --- | --- | --- |
| 8 callers acquire, list and release 20,000 volumes each | 0 of 1 | | | |
| 32 callers send invalid requests of 17 MB | 0 of 1 | | | |
| 64 callers look up 20,000 volumes each | 3 of 3, by expiry | The loop bounded an iteration's tasks by count, and each of these lookups is one task. | It starts no task after 10 ms. | 0 of 2 |
| 10,000 callers look up one volume each | 3 of 3, by the session's timeout | A timer's goroutine runs next, but a request waits in the global run queue. | The sweep yields first, and the timeouts begin anew if it is 20 ms late. | No session timeout, but 1 of 2 by expiry ([bug 536](../bugs/open/bug-536-saturated-agent-lapses.md)) |

The first version restarted the timeouts only after a lapse, on the wrong guess that an agent which sends its beacons in time also reads its requests in time.
The leases were still interrupted in three of the four later runs.
