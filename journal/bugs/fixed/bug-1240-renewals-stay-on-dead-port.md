# Bug 1240: renewals were retransmitted on a dead path for as long as the other port worked

- **Found by:** an independent tester (a model), with 2 s leases, fast failover and one dead ECMP path of eight during `volume move`.
- **How it showed:** In one history, a term reached its deadline twice. In another, the monitor reported its holder, and five terms ended. The tester's hash almost
  ignores the destination, so its dead path takes one port of a server to nearly all acceptors. Neither history recorded the ports, so both were traced by reproduction.
- **Cause:** Only early repeats (N6) and probes (N5) used the other port. A large datagram or a mass change has no repeats, and the replies to acquisitions keep a member
  responsive, so it gets no probes. The terms for new members, or the renewals of a fallback, then never left the dead port. Plain leases were affected too.
- **Fix:** Each datagram that is lost on the renewal port is replaced on the acquisition port (N9). That replaces the rule for probes.
- **Rejected:** Acquisitions do not move to the renewal port, because they would take its priority in an overload.
- **Tests:** `TestDeadRenewalPortEndsNoTermInChangeOfCell` and `TestFallbackAvoidsDeadRenewalPortInMassChange`.
- **Measured:** In the testbed, with 32 terms of 2 s, a dead renewal port and a change of the cell beside acquisitions, terms ended in 12 of 80 runs before, and in none after.
  On real processes, a holder of 100 to 500 terms with a blocked renewal port lost 0 to 46 of them during `map apply` (some in 5 of 6 runs), and none in 6 runs after.
- **Cost:** Such a retransmission has the priority of an acquisition at the acceptor. The next one uses the renewal port again.
- **Remaining:** [bug 1241](../open/bug-1241-dead-path-takes-both-ports.md).
