# Bug 65: restored state, a copied store or a false `--off` gave two holders

- **Found by:** a review of the release `27295ca` (a model).
- **How it showed:** The documents listed these as limits: a retired member set could vote again, and nothing noticed.
- **Cause:** An acceptor asked only the peers in its own map, and stopped at a majority. Only the admin host's own answers checked `--off`,
  and a refused key counted as silence.
- **Fix:** A starting acceptor asks up to 16 addresses for a newer map. Running acceptors compare versions and hashes with their peers and with
  retired acceptors, which then adopt the map and stop voting; `status` reports a contradiction. `--off` is refused if the acceptor refuses
  the key, or answers another acceptor. For copies of the store, see [bug 89](../fixed/bug-89-restored-store-forks.md).
- **Test:** `internal/node/acceptornode`: `TestNodeWithoutKnownPeersIsToldOfNewerMap`, `TestForkedPeerIsReportedAndNotFollowed`, `TestOffStatementIsRefused…`.
  Expected to fail: `TestStoreThatWentBackWithoutEvidenceIsRefused`.
- **Cost:** Up to two small TCP exchanges per acceptor every 2 s, and up to 1.2 s per commit with `--off`.

## What the first design left open

Take a majority of a retired member set, or a store, that returns to an earlier state bit for bit, and that reaches no node with a later
version. Everything that these nodes can observe is also a run in which the later versions were never committed and the other nodes have
failed. P4 requires a grant in that run, so no rule can refuse in this one. The same holds for a command on a store that was rebuilt elsewhere, and for acceptors that are declared off and are
cut off from all others. Only a witness that never goes back could tell the runs apart, and the service has none by design.

Acceptors that see a fork report it and keep voting. If they stopped, one stray process could freeze a cluster.

## Final fix

There is no map store, and a wiped or copied state directory gets a new ID that no old map lists (M1 to M3). Exact rollbacks and false statements in `cluster recover` remain documented assumptions.
See [the decision](../../decisions/map-consensus.md), and `TestRestoredRetiredSetGrantsNothing` in `internal/membership/controller`.

The cases that remain are open as [bug 821](../open/bug-821-isolated-rollback.md) and [bug 822](../open/bug-822-false-recovery-statement.md).
