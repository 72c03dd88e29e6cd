# Bug 1151: the dead processes of a crash loop hid a live standby from `Transfer`

- **Found by:** an independent tester (a model). `d0ca6e42` has it too.
- **How it showed:** A standby of rank 0 restarted once a second, beside a healthy one of rank 1. `Transfer` returned `ErrNoStandby` for 40 to 50 of 50 leases.
- **Cause:** An acceptor asked only the first four waiters, and a dead process counts as live until it has missed a heartbeat.
- **Fix:** The limit of four counts server names, and all processes with those names are asked. The questions from the seventh on overdraw the window, as the promises do ([bug 727](bug-727-crashed-waiters-freeze-volume.md)).
  Without that, 255 dead waiters still hid the live one. All 50 transfers now succeed in both of the tester's cases.
- **What failed:** The first fix asked all standbys. A second tester's mass transfer with 16 standbys, the first of them paused, then failed for 263 to 488 of 1,000 leases. None fails now.
- **Tests:** `TestTransferFindsStandbyBehindCrashedWaiters` and `TestTransferAsksOnlyFirstServers`.
- **Not changed:** Each dead plain standby still has its turn before a takeover (S4), so six of them delayed a fast failover to 1.1 s. One turn per server name would let
  the live processes that share a name propose together, and split the vote.
