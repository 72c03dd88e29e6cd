# A recovery needs a confirmation, and no sign of a later map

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

## One rule for all recoveries without a majority

Bugs [1002](../bugs/fixed/bug-1002-recovery-accepts-any-confirmation.md) and [1003](../bugs/fixed/bug-1003-recovery-ignores-replacements.md) came from deciding by addresses.
The invariant is that no acceptor grants under a version that the recovery abandons. Without a majority nothing proves that, so the rule uses all available evidence:
a later version at any running acceptor of the map or the topology refuses, and otherwise a node that has used a map must confirm.

| Node | Shows a later version | Confirms |
| --- | --- | --- |
| Dead address, or a replacement that does not answer | No | No |
| Reimaged acceptor or replacement | Those that it hears | No |
| Intact acceptor with the backup's map | Those that it hears | Yes |
| Acceptor with a later map | The recovery follows that map | If it is intact |
| Server that acquires leases | By datagrams to listed acceptors, and reports to unlisted seeds | By its session or report |
| The same on `d0ca6e42` | By datagrams, and by map requests, which an unlisted seed gets at its start | Only by its session |
| Idle server, or admin command | As a server | No |
| Server with a rejected key, or a denied one | By reports | No |
| Server of another chain | If its version is higher | No |
| Client with a read-only credential | No | No |

| Rejected option | Reason |
| --- | --- |
| Only a server that has had an answer from a voting acceptor confirms | After a power loss that restarts the servers too, every volume would stay frozen. |
| An intact acceptor does not confirm, because it may have been off | A server may have been off too, and the usual recovery would need a running server. |
| Servers report to listed seeds too | Each seed would get a connection from every server every 3 s. |
| A map request of `d0ca6e42` confirms | An admin command sends the same request. |
