# Bug 1360: after a short partition, all retransmissions moved to a dead acquisition port

- **Found by:** an independent tester (a model), on real processes. It is a regression of the fix of [bug 1240](bug-1240-renewals-stay-on-dead-port.md).
- **How it showed:** Holders of 2,000 terms of 2 s in 200 cells had a dead acquisition port. With recurring partitions of 0.6 s and 10% loss, 13 of 16 lost terms, and none before that fix.
- **Cause:** Each lost renewal was replaced on the acquisition port without evidence that it works, so a whole tick was lost twice. Probes no longer alternated either.
- **Fix:** If the peer's latest reply used the renewal port, the replacements alternate between both ports. Probes alternate again (N9).
- **Rejected:** Keeping all replacements on the port of the latest reply also fixed this case (0 of 24 holders lost terms). But when the renewal port died, 2 of 9 holders
  lost terms without any other fault, and 4 of 9 at 5% loss.
- **Tests:** `TestLostRenewalsUseBothPortsUnlessLatestReplyUsedAcquisitionPort` and `TestProbesAlternateBetweenPorts`.
- **Measured:** In the tester's case, 15 of 24 holders lost terms before, and none of 24 after. With only a dead renewal port, none of 36 did, at 0 to 10% loss.
- **Cost:** When the renewal port dies, half of the first retransmission is lost too.
- **Remaining:** With a dead renewal port, 10% loss and those partitions together, such a holder still loses terms, as it did before both fixes.
