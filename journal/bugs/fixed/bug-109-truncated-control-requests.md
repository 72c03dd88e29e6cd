# Bug 109: callers without a key blocked the control port

**Found by** an independent tester (a model). With 1,100 truncated requests open at each acceptor, restarted acceptors never caught up, and every lease was lost.

**Cause.** The listener stopped accepting at 512 connections. A connection took its slot before authentication, and kept it for 30 s.

**Fix.** Package `connlimit` keeps accepting. Connections that have not authenticated have their own 512 slots, and the oldest one of the busiest IP address makes room.
A shorter timeout would only have raised the rate that an attacker needs. The monitoring port had the same mistake, with 64 slots, and uses the same listener.
The agent's listeners already evicted idle connections.

**Tests.** `TestTruncatedRequestsKeepNoCallerOut`, `TestIdleAndWaitingConnectionsDoNotDelayLivez`, and those of `internal/support/connlimit`.

**Cost,** by reasoning. At the limit, at most 5,120 connections a second are admitted by eviction, so a full kernel backlog of 4,096 delays a caller by 0.8 s.
When more than 1,024 callers download a large map from one acceptor, the rest are closed and try another, where they used to wait.
A flood beyond that backlog is a matter for the firewall.
