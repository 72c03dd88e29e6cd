# Lookups report deletions

## The problem

Drains, `evict` and `rebalance` wait until a lookup shows a successor. A deleted volume gets none ([726](../bugs/fixed/bug-726-deletions-stall-handovers.md),
[772](../bugs/fixed/bug-772-drain-fails-after-deletion.md)). To a lookup it was the same as a volume whose servers have all failed, which must stay a failure.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Forget a handover after a timeout, or if the volume has no candidates | A volume whose standby has crashed would count as a success. |
| Count a release that the drain did not request as a retirement | A client that shuts down during a drain releases in the same way. It also misses a volume that is stopped after the drain has released it. |
| Read the inventory | A storage server has none, and a volume need not be listed in it. |
| The acceptors remember the keys that `volume delete` sends them | Chosen. |

## The design

An acceptor records the deletion of a volume that is idle, and forgets it when it accepts a ballot for that volume. Until then it answers a locate with `FlagDeleted`.
A lookup reports the deletion if a majority has set the flag. That majority intersects the one of each term, so the deletion has followed them all.

## Cost

An acceptor keeps its latest 131,072 to 262,144 deletions in memory, and loses them at a restart. A cell's new members do not get them. A lost deletion makes a command fail as
before, until `volume delete` is repeated. Each new acceptance costs two more map operations. The flag is an addition to the wire format: earlier clients ignore it,
and earlier acceptors never set it.
