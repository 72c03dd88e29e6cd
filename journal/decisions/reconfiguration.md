# Reconfiguration

[Consensus among the acceptors](map-consensus.md) has replaced this design.

## Problem

Acceptors keep no durable votes, so a change of members cannot rely on them to remember anything but the map, and even
that disk can be wiped or restored. A wrong step gives two primaries; a clumsy one loses every lease of a cell. The rules
and the argument are in `docs/reconfiguration.md`. This entry records the choices made in building them.

## Where the state of a change lives

| Option | Result |
| --- | --- |
| A change record beside the map, with the target | Not built. The record needs its own signature, or whoever can write to etcd chooses what the operator signs next; and a signed target is a map that C1 has not committed. |
| A "staged" version before the joint one | Not built. It costs a version and a push, and only records that nothing has happened yet. |
| The newest map alone | Chosen. Joint cells name both sets, which is enough to finish or abort. The rest of the target is planned again from the topology. |

New homes appear only in the last version, because a home can never be removed and an abort must undo everything.

## A procedure instead of an event handler

The operator's side is straight-line code over a six-method `Environment`. An explicit step function was the other
candidate, for the simulator's sake; `iter.Pull` runs the straight-line code as a deterministic coroutine instead. A test
can then kill the command at every wait by counting calls.

## Changes to the rules as first designed

- **Catching up is per cell.** The first rule distinguished only "has a stored map" from "has none". A wiped acceptor can
  catch up in the cells of an old version, store that version, and then count itself in a cell that it joined later. That
  equals a restored directory, and any number of wipes could produce them. An acceptor now counts itself only in cells that
  its stored map lists it in, does not store a map that adds a cell before it has caught up there, and counts a peer only
  if the peer's stored map has the cell's configuration. This was found by reasoning. Unit tests pin it; the random
  schedules do not notice the removal of the last condition (0 of 400).
- **A forced replacement goes through the joint version too.** Waiting and then publishing the new set directly leaves a
  window in which a concurrent push gives the old configuration to a lost member that has come back wiped. With the joint
  version committed first, C6 is the `--off` barrier without its majority requirement, and needs no code of its own.
- **The operator signs a push.** With the keyring alone, any storage server could satisfy C4 with an old map.
- **Prepare also needs a voting majority of the new set.** Checking only joining members misses a cell that shrinks from
  five to three onto members that are down.

## The deadlock of joining members

The per-cell rule above froze cells. Three joining members that crashed after `prepare` returned with a map that did not list
them. Each needed three others with the new configuration, and only two existed. `map apply` had published regardless,
because the barrier asks only old members. The simulator hid it: it excused an acceptor for as long as a peer's stored map was old.

| Option | Result |
| --- | --- |
| Check the new members again before publishing | Chosen, as `confirm`. Alone it leaves a frozen joint cell once the command has timed out. |
| Let every stored map count in every cell | Unsafe: three wiped members that stored an old version through other cells look exactly like the three that crashed. |
| Store a map only after a push | Reimaging hosts in turn would cost leases while the push service is down. |
| Mark a directory that was filled by peers, and restrict only those | Chosen. It costs one empty file, although the design allowed only the map. `prepare` pushes to every joining member, so none is marked. |

The mark is on the rare case, so directories of the last release count as pushed. That is wrong only for one that was wiped,
caught up with an outdated map and is still outdated when it is upgraded; it then counts as the one restored directory.

Peers alone can never recover a wiped majority, so `map push --follow` does. It stops pushing if the store's version falls. The simulator
now excuses an acceptor only while a majority of one of its cells is unreachable, or wiped and within 3.5 s of a push. Without that last
case 1 of 30,000 random schedules failed: two of three members were wiped under 1 s leases, which is shorter than the push delay.

## What the tests found

The first random schedules passed, and were weak. Removing a rule and counting the failing schedules out of 400:

| Removed | Uniform faults | With faults aimed at retired member sets |
| --- | --- | --- |
| Joint step | 27 | 32 |
| Wait after the barrier | 10 | 7 |
| The barrier's "plus one" | 0 | 53 |
| Comparison before voting | 119 | 281 |
| A wiped member counts only others | 1 | 25 |
| No stored map before catching up | 1 | 81 |

The last four rows are found by an invariant (no retired set regains a voting majority), never by two actual holders. An
overlap check alone would have passed all four.

Running the runbooks' own shell blocks found two faults in `status`. After every first acceptor had been replaced, it
reported a healthy cluster as unavailable, because its seeds and its map file named only dead hosts. And it showed no
change in progress if the command had been killed between the commit and the push. It now also reads the map store.

The load of those tests (2,000 volumes, 3 s leases) loses leases if it is built with the race detector and shares two
cores with eight busy loops: 1,224 and 3,231 in two runs, starting with first grants, which last 1 s. Without the detector
it lost none in three such runs. The race run therefore skips it, and the ordinary run is unchanged.

## Cost at 400 acceptor processes

20 pods, 590 cells, a 22 kB map, no leases, on one shared 32-core machine; two runs.

| Measure | Result |
| --- | --- |
| Waiting for the first push, asking 16 seeds each second | 11.9 cores |
| The same, asking one seed once seeds have answered without a map | 1.5 cores |
| Idle | 0.11 to 0.16 cores |
| `map push` to all | 1.1 to 1.2 s |
| `status`, `ok-to-stop` | 0.2 s |
| All killed and restarted, until all have caught up | 2.0 to 2.7 s, of which 1.1 to 1.6 s start the processes |
| Removing a dead rack: 15 or 16 cells move | 11.5 to 12.4 s, of which 10.1 s are the wait |

Polling for the first map was assumed to be negligible, and was the largest cost. Comparisons are paced at one per 5 ms
and stop as soon as every cell has its majority, so a restart of the whole cluster fits inside the restart wait.
