# A recovery without a survivor needs a server's confirmation

Problem ([bug 972](../bugs/fixed/bug-972-recovery-after-acceptor-restart.md)): if no address of the backup survives, a pod that the backup predates cannot find the
new acceptors. Only the servers get their addresses. Two fixes made the servers object more often, and each left intervals in which they did not.

These options were compared by reasoning. Only the last was built.

| Option | Result |
| --- | --- |
| Refuse, as `d0ca6e42` does | Safe, but every volume stays frozen (bug 750). |
| The operator states the last version | The lost admin host was the only place to read it, so the operator would copy the backup's number. |
| The fork freezes once a node notices it | A server with the later map already gets no lease from the new acceptors. One with the backup's map meets nobody who knows better. |
| Servers push their map, which acceptors store | It survives a restart, but not a rejected key. A server of an abandoned chain could also bind a wiped acceptor to that chain. |
| A report every minute, and a recovery that listens for a minute | No further load, but a recovery with surviving addresses would miss P4. |
| Stateless reports, of which the recovery needs one | Chosen. Whatever delays or loses the reports now causes a refusal. |

The schedule existed to spare acceptors that a server names by host name. Resolving the name does that without state.

Any reply of an acceptor announces a later map, so a server that ran until the loss has the last version, or one that was about to be replaced. One report therefore
usually suffices. The others still get a whole interval, because the first may come from a server that was off.

On real processes, the recovery refused with a rotated keyring, a corrected one, spares that knew an earlier version, lost hosts that drop packets, and a server without
the new addresses. The reproduction of bug 750 still completes within its timeout of 10 s.
