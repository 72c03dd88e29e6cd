# Bug 278: an agent that exited on SIGTERM left its standbys registered

- **Found by:** an independent tester (a model).
- **How it showed:** After SIGTERM of the only standby's agent, the holder reported `hasStandby` for 1,110 of 2,000 volumes for over 30 s.
- **Cause:** `Client.Close` dropped the queued withdrawals, and sent none for the standbys that it ended. The acceptors kept them until the session timed out.
- **Fix:** `Close` sends each member a heartbeat with `FlagClosing`, which voids all waiters of the session. The acceptor then sweeps its table within 1 s, which tells the holders.
  One withdrawal per volume would make `Close` wait for the network. Ending the session would hide its leases from `release-exited`.
- **Test:** `TestShutdownWithdrawsAllStandbys`, `TestCloseWithdrawsAllStandbys` and `TestCloseReleasesNoLeaseAndPermitsExitReport`.
- **Cost:** By reasoning, three small datagrams per member, and a sweeper that runs ten times as often for 0.8 s. Nothing is retransmitted, so a member that loses all three treats the close as a crash.

After a crash, `HasStandby` stays true for a measured 29 to 36 s with the default timing. The documents gave no duration, and now state this one.
