# Reports of unreachable members

`map apply` checked the servers' paths once, and treated the result as a guarantee. A path that failed later, a server that was down (bug 258) and a lookup client (bug 271)
went unnoticed until a volume had no primary or a lookup failed.

| Option | Assessment |
| --- | --- |
| Longer checks that follow a server's successive processes | Built first. Each version left a later case. |
| Compare the acceptors' censuses | Stays for holders and the renewal port. It cannot show a standby's cells, a lookup client or the other two ports. |
| A flag in the datagrams to the member | Not built. It does not arrive if the client's only port is the blocked one. |
| The client probes from its own sockets, and reports to any acceptor over TCP | Chosen. The datagram format is unchanged, and a healthy client opens no connection. |

Any reply counts as an answer, so only idle ports are probed. By count, a server sends 2 probes per member in 20 heartbeats. A shorter period would find
a blocked idle port sooner, at proportionally more datagrams; none was measured. Three rounds have six probes, so 10% loss each way gives a false report for about one check in 20,000.

The reports do not block `ok-to-stop` or the controller. A read-only credential could otherwise stop repairs.
