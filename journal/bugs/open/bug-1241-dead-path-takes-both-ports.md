# Bug 1241: one dead ECMP path can take both ports of the lease requests

- **Found by:** the developer (a model) of [bug 1240](../fixed/bug-1240-renewals-stay-on-dead-port.md), after adding a log of the dead flows to the tester's harness.
- **How it shows:** In one of eight histories with one dead path of eight, a server lost 16 terms. Its renewal port was cut off from 6 acceptors, and its acquisition port from 12.
  In the testbed, the renewal port was dead to all members, and each reply flow with a probability of 1/8. A change of the cell then ended terms in 3 of 80 runs with fast failover, and in none with plain leases.
  In the traced run, the monitor and two more members were unreachable, and a new member got the terms only after the lapse (F7), as in [bug 518](bug-518-failover-coincidences.md).
  An independent tester (a model) showed it with plain 10 s leases and no change of the map. One dead path of 4 ended 32 terms in 6 of 10 faults of 12 s, and each affected server
  had both flows dead at 3 or 4 acceptors. With 8 paths, 21 faults ended none. `d0ca6e42` has it too.
- **Cause:** A server has two flows to each member for leases, with fixed ports. If the path takes both, that member is cut off. With an independent hash and 8 paths, that
  is calculated to affect 5.5% of the members, and a majority of five in 0.15% of the cells. That is 5% with 4 paths, and 0.003% with 16. A hash that ignores the destination raises the 0.15% to about 1.6%.
- **Why it stays:** The lookup port as a third flow would only lower the probability. A fix needs a new source port or flow label after losses, but acceptors
  derive a server's address from its source port. Neither has been built.
- **One dead port:** With a dead renewal port, 10% loss and recurring partitions of 0.6 s, a holder loses terms of 2 s
  (left from [bug 1360](../fixed/bug-1360-retransmissions-move-to-dead-port.md)). In the testbed, with 2,000 terms in one cell and 100 partitions, 67 of 100 seeds
  lost a term, and 18 without the loss. None did without the dead port, without the partitions, or with 10 s leases. These runs have not been traced.
- **A regression of bug 1240's fix:** With fast failover, 3 terms of 2 s, a dead renewal port and recurring partitions of 250 ms, 13 of 59 holders lost terms on real processes, and 3 of 67 before that fix.
  None did with 10 s leases. The tester's hypothesis is that a lost replacement is not counted, so that the next one uses the dead port again. The fix stays, because a dead port alone ended up to 803 terms without it.
  No test has this variant with fast failover.
- **A dead acquisition port:** An independent tester (a model) blocked it at 3 of 5 members. A standby then needed up to 5.1 s for 100 volumes, and 8 to over 35 s if it was blocked at all five. `d0ca6e42` has it too.
  By reading, only small datagrams of acquisitions are repeated on the other port. No fix was tried.
- **Tests:** `TestDeadPathOfBothLeasePortsEndsNoTerm` and `TestDeadAcquisitionPortDelaysNoGrant` are expected to fail, and `TestDeadRenewalPortWithLossAndPartitionsEndsNoTerm` with some seeds.
