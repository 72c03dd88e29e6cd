# Bug 63: ranks and transfer targets were not followed

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** A worse rank won 104 of 8,139 contests, and a transfer could go to another standby than its target.
- **Cause:** Each standby waited for its own turn, of 100 ms after an expiry, and none knew whether a better one was on its way.
- **Fix:** In the second engine the acceptors order the waiters, and the first has 400 ms (S3, S4).
- **Test:** `TestRanksAndTransferTargetsAreFollowed`. With 5 to 50 ms each way and 0, 1 or 10% loss, none of 4,500 single contests had the wrong winner. Nor had
  any of 54,000 that were decided 300 at a time, with up to 1% loss.
- **Cost:** A first standby that has just crashed delays the second by 400 ms.

## Drains under loss

- **How it showed:** The audit's "rank order" had up to 18 inversions where 23 are allowed, nearly all in a drain under 8% loss. In 200 simulated drains, the second standby won 6.0% of 26,000 contests.
- **Cause:** If its first member is late, a standby check asks all standbys through all members, and the release named whichever confirmed first.
- **Fix:** A member marks the answer of a standby that is not the first (`FlagFallback`). The holder selects it only at the check's next timer, usually within 40 ms. That leaves 1.0%.
  Waiting a full 40 ms from that answer gained nothing.
- **Test:** `TestDrainsUnderLossFollowRanks` fails without the fix.

## Still open: a mass change under heavy loss

`TestRanksAreFollowedInMassChangeUnderHeavyLoss` marks it. With 10% loss, 419 of 27,000 such contests had the wrong winner at first, in 10 of 90 runs; the table below has the current rate. A node repeats
nothing early in a mass change (N6), so two losses in a row outlast the first waiter's turn. A member cannot tell that from a crash, after which P5 needs the second waiter in time.

Saturated CPUs have the same result without loss, as an independent tester (a model) noticed. In six releases of 30,000 volumes per build, three clusters shared four CPUs,
and the two standbys reached different majorities. The worse rank won 0 to 2,977 volumes at `427732d`, 0 to 2,100 at `d7d6667` and 0 to 5,581 at `2c2601e`.

## Rejected prototypes

These are 300 simulated mass changes of the marked test, with 300 contests each.

| Rule | Runs with a wrong winner | Wrong winners |
| --- | --- | --- |
| Unchanged | 16 | 242 |
| Each later waiter's turn begins 400 ms later | 16 | 274 |
| A node repeats every datagram early, also in a mass change | 1 | 34 |

The last rule passes the marked test, but its repeats fill narrow links. `overload-handovers` lost 78 healthy leases, both seeds of
`TestLookupsLeaveRoomForLeasesOfMajorityOnNarrowLinks` had late handovers, and 12 volumes never recovered in `TestReelectionBehindOverflowingQueuesKeepsNewLeases`.
