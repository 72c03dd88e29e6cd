# Moving a volume to another home

This design was removed before any release; see [bug 78](../bugs/fixed/bug-78-volume-depends-on-old-pod.md). [Transit cells](transit-cells.md) have replaced it.

A volume whose replicas had migrated still lost its lease with its old pod; `TestMoveSurvivesACrashAtEveryStep` keeps one such
volume as its control. Acceptors store nothing durably, so only the replicas can remember a move.

| Option | Outcome |
| --- | --- |
| An entry per volume in the map | Not built. 2 million entries exceed its 16 MiB, and every node would fetch each version. |
| The holder takes both leases, then stores the new ID everywhere | Unsafe. If it crashes between two replicas, each wins the lease of its own ID. |
| One joint step, in which a primary needs both leases | It excludes, but tokens can fall: its holder cannot know which of the two leases the next term will use. |
| Two joint steps | Chosen. Each takes one lease first, and the other with a higher token, so tokens rise between any neighbours. |

The step is part of the ID, so the agent and `volease run` need no new call, and the coordinator need not be the holder. The new ID
derives from the old one, so a repeated move needs no stored state. The price is a handover per step and replica.

## Wrong guesses

- Tokens seemed to follow from the steps alone. If no replica wins under the commit ID, nothing carries them over, so the coordinator
  observes such a term or takes one. On two threads the crash test still saw tokens fall in 9 of 10 runs: a lookup also confirmed a server that
  held the new lease only as the first half of a prepare ID. That half is now confirmed only together with the other, and 12 of 12 runs pass.
- The two joint IDs lock in opposite orders. The first lease is given up after 100 to 200 ms, doubling to between 2 and 4 s.
- A compare-and-swap that ignores a mismatch lets two competing moves end at different IDs. `AdvanceVolumeID` fails instead, and a
  fixed order of hosts makes the first one decide. A search of three moves on three replicas, with delayed offers, has 120 states.

## Measurements

40 moves of two replicas each, one at a time, on loopback and a loaded machine, before that fix:

| Delay per host and offer | Duration: median, maximum | Total time without a primary |
| --- | --- | --- |
| None | 62 ms, 70 ms | 7 ms, 13 ms |
| 20 ms | 187 ms, 200 ms | 32 ms, 40 ms |

`IsValid` gains a nil check: 78 to 87 ns before and 68 to 88 ns after, in three alternating runs.
