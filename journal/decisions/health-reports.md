# Health reports that match the lease path

Every report used TCP, while leases use UDP. With UDP to two of five acceptors blocked, `ok-to-stop` approved a restart that lost leases.

| Fault | Chosen | Rejected |
| --- | --- | --- |
| Blocked UDP ports | Each survey sends an authenticated locate to all three ports. | An acceptor's receive counters: an idle cell looks the same, and they miss blocked replies. |
| The same, for alerts | Each scrape probes two acceptors. | Probing all peers is quadratic. |
| A holder that lookups cannot reach | `explain` waits one renewal interval for a record's expiry to advance. | One reading cannot distinguish it from a crash. |
| An outdated key | The map search after a silent cell already gets HTTP 401; the client keeps that result. | An answer to unauthenticated datagrams would be a reflector. |
| `chown` denied by the unit | The acceptor does not preserve the stored map's owner. | Allowing the call still fails for a file that root has restored. |
| "Renewals arrive late" after one acquisition | A margin counts only if the previous renewal had the full duration. | The old test was on the current renewal, which includes the last step of a term's growth. |

The unit's test had traced system calls all along, but never replaced a map.

The probes see the network from one host. A firewall that blocks only the servers would need each acceptor to report, per cell,
which servers it hears.
