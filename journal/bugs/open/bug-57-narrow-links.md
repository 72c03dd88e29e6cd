# Bug 57: bursts on narrow links cost leases

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** A re-election of all leases, a pause of all servers or bulk work on links of a few Mbit/s broke P4, P5 and P7. The second engine
  cured most of that. But with a majority of a cell on links of 1 Mbit/s, new watches still cost 18,408 leases (`narrow-lookups --seed 5015`).
- **Cause:** A lookup client's credit grows with the answers of all its peers, and it learned that one is slow only from that one's first late answer.
  By then 8 clients had sent an acceptor 254 kB of locates, whose replies are twice as large. Both of its 2 s queues were full, and the
  probes of 320 servers (100 kB/s of the link's 125) kept them so.
- **Fix:** A burst to one peer starts with one slot, and grows with that peer's own timely answers (N7).
- **Tests:** `TestLookupsLeaveRoomForLeasesOfMajorityOnNarrowLinks`, `TestBulkAcquisitionOnNarrowLinkConverges`, and the scenarios `fleet-reelection*` and `pauses`.
- **Cost:** By reasoning, a bulk lookup of 5,000 volumes at one peer takes about six more round trips. It was not measured on real processes.

| Simulated | Before | After |
| --- | --- | --- |
| `narrow-lookups --seed 5015`: lost leases, late grants, late handovers | 18,408, 16,822, 11 | 0, 0, 1 |
| Seeds 901, 902 and 903: lost leases | 40, 73, 0 | 40, 0, 0 |
| The first test's scenario, seeds 1 to 10: failed runs, lost leases | 9, 7 | 0, 0 |

On real processes that scenario had one late handover before and none after, in one run each.
A first slot of one datagram on every path made 20,000 calls a second miss their timeout at 50 ms. Slots now have the cost of N4.

## Partly open: a re-election

After a blackout, new terms moved to other groups through a full queue, and watches competed with them. [The decision](../../decisions/renewals-before-acquisitions.md) has the trace, the fix and the
rejected rules. `TestCongestedGroupIsRenewedDespiteUndecidedAttempt` and `TestReelectionOnNarrowLinksKeepsNewLeases` fail without it.
80 servers on five links of 1 Mbit/s, which had lost 346 to 518 leases, then lost up to 40 with about half of all seeds: a dropped first renewal waited for its loss timeout.
It is now sent again earlier, at a cost of at most 16 small datagrams and one a second (`TestUrgentHandleJoinsDatagramInFlightBehindQueueWithinBudget`). With the seeds 1 to 12 none is lost; of the fresh seeds 101 to 109, one loses 3.
`TestReelectionBehindOverflowingQueuesKeepsNewLeases` requires none with the seeds 1 and 8. Only seed 8 fails without the earlier repetition.
That rule has a cost, which a tester measured in the simulator: with 8 seeds, the late grants rose from 6,839 to 8,012.

Handovers during a re-election can still be late. At 60 a second, real processes had 6 to 8 late ones after the fix of [bug 1040](../fixed/bug-1040-handover-waits-behind-prepares.md).

## Still open: a relay on a narrow link

`TestServerBesideRelayOnNarrowLinkKeepsLeases` marks it, with seed 925. A round of 320 holders is about 36 kB each way, and the reports are more. Once the
queue delays it, the relay asks three times (115 kB in a second), and the holders poll (138 kB in two). With 25 to 45 kB/s of lease heartbeats that exceeds
the link's 125, and with seed 901 the server on that host lost 40 leases. Since watches get [pushes](../../decisions/pushes-to-watches.md), seed 901 loses none, although the relay's traffic is unchanged.
The next three seeds that give the relay a narrow link, 921, 925 and 933, lose 165, 179 and about 8,700 leases. The cause of the last figure was not examined. The seeds 902 to 912, which do not, lose none.

Two rules were tried in the simulator, and neither was kept:

1. The relay postpones a request's repeat and timeout while answers to requests that left no later keep arriving. With seed 901 the server still lost 40 leases.
2. In addition, the relay ignores a holder's poll while its previous answer is probably still queued. Seed 901 then lost none.

| `narrow-lookups` | Lost leases: unchanged, both rules | Unknown lookups in %: unchanged, both rules |
| --- | --- | --- |
| Seed 901 | 40, 0 | 0.72, 0.58 |
| Seed 901 at 1.1 Mbit/s | 0, 0 | 0.35, 0.66 |
| Narrow links in rack `a/p0/r2` instead, seeds 1 and 2 | 0, 0 | 0.67, 0.35; 1.86, 1.96 |
| In that rack as well, seeds 1 to 4 | 0, 0 | 0.25, 0.31; 1.81, 1.64; 0.24, 0.21; 0.19, 0.33 |

Of these runs only seed 901 lost leases without the rules, so nothing shows that they remove the cause, and the share of unknown lookups rose in four of eight runs.
By reasoning, the second rule can also make holders leave a working relay, because an ignored poll counts as a timeout. The other lookup scenarios and real processes were not run.

## Still open: work that a link cannot carry in time

`TestBulkAcquisitionOnNarrowLinkConverges` marks it. A prepare and a propose take about 31 bytes at each of three members. For 20,000 volumes that is
1.9 MB, or 7.4 s at 2 Mbit/s, so no schedule meets the 5 s of P4. The test's link counts the replies too, and the last grant takes 16 s. No lease is lost.
In a drain an acceptor needs 31 bytes per handover, so 1 Mbit/s carries 4,000 in the second of P5, without any headers.

The probes of many servers can still keep a queue full once other traffic has filled it. 320 servers that probe every 400 ms send 136 kB/s.
