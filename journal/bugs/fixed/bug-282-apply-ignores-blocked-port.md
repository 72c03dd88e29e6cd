# Bug 282: a change completed although a server reached only one of the new members' lease ports

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** A firewall dropped a holder's datagrams to the first UDP port of three joining members. `map apply` exited with 0, and up to 1,723 of 2,000 terms expired.
  With the second port blocked, winning 500 free leases took up to 32 s.
- **Cause:** A server confirmed a version after a reply from any port, and retransmissions alternate between the first two.
- **Fix:** A new member counts only with a recent reply from each of its three ports, in every check of the change. Holders and standbys probe the ports that have none, and retransmit after 40 ms, with exponential backoff.
  [Bug 286](bug-286-ok-to-stop-outdated-evidence.md) has the same mistake in `ok-to-stop`, and [bug 271](bug-271-ports-blocked-for-one-client.md) the clients that confirm nothing.
- **Test:** `internal/membership/reconfig/blocked_port_test.go`; `test/operations`: `TestChangeKeepsLookupsOfServerWithBlockedPorts`.
- **Cost:** With 5% packet loss, `map apply` took 23.8 to 25.1 s, against 23.3 to 25.8 s before (five concurrent runs each), and none aborted.
  By reasoning, a server sends each new member three empty datagrams at the probe version, and then one per renewal interval on average until the change ends.
  A server that a firewall keeps from a majority's third port now aborts every change of its cells, even if it makes no lookups.
