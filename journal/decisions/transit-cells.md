# Moving a volume through a transit cell

A volume whose replicas had migrated froze with its old pod ([bug 78](../bugs/fixed/bug-78-volume-depends-on-old-pod.md)). The [first design](moving-volumes.md) held two leases
at once, and was removed after six faults. The aim now: the ID, token and generation stay, the holder keeps its lease, and 10,000 volumes move in under 2 minutes.
[docs/moves.md](../../docs/guides/moves.md) has the rules.

## Options

| Option | Outcome |
| --- | --- |
| A table that only acceptors store, in shards; they redirect each request | Not built. It scales to 2 million moved volumes, but needs shard storage and transfer before each commit, new wire entries, a redirect cache in the proposer and the lookup layer, and a way to stop one record's group renewal. |
| One joint step per volume, from X to joint(X, Y) to Y | Not built. It takes one restart wait instead of five, but a term then depends at once on five members that do not have it, and G2, G6, the floors and the controller would each need a second, per-volume form. |
| A permanent new cell per move | Not built. A server renews one group per cell, so its traffic would grow with the history of moves. |
| The table in the map, rebinding only between equal member sets, and the ordinary waves in between | Chosen. No wire change and no new quorum rule; about 600 lines of product code. |

The price of the choice is the limit of 131,072 moved volumes, and a larger map for every node: 151 kB with 10,000. A move commits 13 versions.

## Why acceptors need not check keys

A group renewal names no key, so the first plan had acceptors detach each moved record. A new epoch of the source cell does the same with no new code: every request from an
older map is refused (C2), and a server with the new map takes the term out of its group itself. The target's new epoch lets an acceptor tell whether it has skipped a configuration.

## The rebinding of a live term

It was tried first in the simulator, with the production engines and controller (`test/moves`). It is the existing path of a term whose keep-alive lapses and returns: stop the
renewal, then join a collector, which now belongs to another cell. The deadline and the validity stay with the term.

| Test | Result |
| --- | --- |
| Nine faults, each after each of the 13 versions, with plain leases and with fast failover | Passed. They include the six faults of the first design. |
| Random schedules of moves, reverts, restarts, pauses and partitions | No overlap, stale answer or falling token in 200 seeds. |
| 10,000 of 12,000 held volumes, from two cells, simulated | 51.3 s, no lease lost |
| 10,000 volumes with standbys and fast failover, on real processes | 60.5 s before V6 and 56.8 s with it; no lease lost during either move |

Both real runs had idle priority on a machine with a load of 22 to 44. In the first, 12 s after the move, one server was reported as lapsed and lost its 5,135 leases to their standbys,
so that run ended before the loss of the old pod. Both servers counted three lapses, which suggests a stall of their common process; that was not proved. The second passed in full.

## Wrong guesses

- Leaving the token floors' rule alone seemed free: a rebound cell would cast no vote until its peers had answered, for at most 200 ms. But a holder's refused term waits for its
  group's next renewal. A network stall of 1 s that began up to 1 s after the first rebinding, or a monitor's crash 50 ms after it, then ended the term. With V6, neither does from 1 ms on.
- A waiter's cell seemed not to matter. A member drops the waiters of a cell that it leaves, and a repeated prepare does not relabel one, so the reuse of a transit cell would lose
  the standbys of the previous move. V5 relabels them.
- A new cell treated a generation of no epoch as known, because its lowest known provenance was 0.

## One map format

The forwarding table first had a map format of its own, 5, which a map used only after the first move. No release had written format 4 yet, so the table is now part of
that format. A map without moves grows by 2 bytes, and the check of `cluster start` for old servers now covers moves too.

## What remains

- A holder that has the map before a majority of the members is refused there, and attaches its term only at the next renewal. A lapse in that time ends the term.
- `volease-bench` has no event for a move, so its checker and its random fault schedules have not seen one. Neither have package `replica`, the agent, or a fleet with thousands of cells.
- Idle transit cells are never removed, and `status` and `map show` do not mark them. `explain` and the metrics do not show that a volume is moving.
- Deletion does not free a volume's entry. Beyond 131,072 moved volumes the table must leave the map.
- The move waits for an unresponsive member of the target until its exclusion, after 10 minutes by default.
