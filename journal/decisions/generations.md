# Generations

A secondary is down, the primary writes alone and dies, and the secondary returns and wins. `test/replicas` shows it with generations
removed: `qemu-io` reads old data after the first such fault.

| Option | Assessment |
| --- | --- |
| Never write alone | The first example did that. One failed copy stops all writes. |
| Acceptors store which copy is current | Breaks P8. |
| A tiebreaker that only lets a node *keep* quorum, as DRBD's diskless nodes do (LINBIT, "DRBD Quorum Implementation Updates") | Needs no state in the tiebreaker, but a copy that has lost quorum cannot regain it alone, even if it is current. |
| Acceptors remember a generation in memory, and the copies decide when that is lost | Chosen, and the only one built. After a restart of the cell it is as cautious as DRBD. |

## Choices in the engine

- **The unproven winner stays an attempt.** A term that is held but hidden would need a case in lookups, renewal, transfer and status. The answer
  must now arrive within the first grant, and a frozen volume costs one attempt per first grant.
- **A failed question does not end the attempt.** The first majority may include a restarted member while the next acceptance completes a knowing one.
- **Stale waiters are removed,** not skipped, so the order of waiters and `HasStandby` need no change.
- **A cell change keeps the value and marks it unknown.** Deleting it would let a delayed renewal from before an advance set the old one.
- **A joining member forgets again when the change finishes.** It can learn a generation in the joint configuration, and then miss an advance by a holder with the old
  map. The search of cell changes confirms that. An acceptance echoes its configuration for the same reason.
  `map apply` therefore copied them from the old members after the barrier ([bug 194](../bugs/fixed/bug-194-primary-crash-in-cell-change.md)), until [recovery](generation-recovery.md) replaced that.
- **Side tables, not larger records.** With generations off, `rack-failure` (seed 101) has the same lags, packet rates and byte rates as without this code.

| Simulated takeover lag p99, seeds 101 to 103 | Off | On |
| --- | --- | --- |
| `rack-failure` | 297, 312, 293 ms | 298, 309, 303 ms |
| `narrow-takeover`, which missed P4 both ways at that commit | 5,205, 4,622, 4,836 ms | 4,699, 4,655, 5,273 ms |

With generations, acceptors sent 17% more datagrams over that `rack-failure` run, in which every volume with a copy in the rack advances.

## What the checks found

- **A freeze with both copies running,** in random schedule 718. The primary had filled an empty disk and cleared its flag, and everything restarted before it sent
  the generation. The other copy then had no answer to give. An empty copy now gets (0, 0) before the flag is cleared. The exhaustive search had missed it,
  because its liveness property assumed that both copies have a generation.
- **A false stale grant** in the first search: two terms had one token. The model's delayed renewal did not raise the promise, as the real one does. P9 depends on that.
- **Moves.** A replica with the next ID of a move consults the other home, so an advance must reach both. Ordinary renewals there would be wrong too: the new home would
  then know a generation while a holder with the old ID can still advance without it. A rule for moves raises the value and leaves it unknown. It has scripted tests, but is not in the search.
- The search with three tokens had not ended after 167 s. With the members sorted it takes 143 s and 9.1 million states.
