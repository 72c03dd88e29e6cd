# Bug 189: bulk work is slow under loss and on long paths

- **Found by:** an independent tester (a model).
- **How it showed:** With 10% loss and 5 ms each way, a standby had the last of 20,000 leases 21 s after the holder's crash, where `27295ca` needed 9.7 s.
  A drain of 5,000 leases had 3,682 late handovers, and a holder of 30,000 lost 17,842 in a change of five members. Without loss, 20,000 first acquisitions took 7.5 s at 50 ms.
- **Cause:** A lost datagram kept its slot of the window (N4) for 200 ms, so lost ones held most slots. The window grew only on paths below 2 ms.
- **Fix:** In a mass change, an answer shortens the timeout of one earlier datagram (N6). Bulk work enlarges the window on any path whose answers show no queue (N4).
- **Tests:** `TestMassTakeoverUnderLossIsTimely`, `TestDrainUnderLossIsTimely`, `TestChangeOfCellUnderLossKeepsManyLeases`.
- **Cost:** The last row: a median of 8.0 s instead of 7.8 s, within the spread of the runs.

| Real processes, delay each way | Before | After | Runs of each |
| --- | --- | --- | --- |
| 10% loss, 5 ms: lost leases of 30,000 in a change of five members | 14,388 to 16,580 | 0 | 2 |
| 10% loss, 5 ms: last of 20,000 takeovers | 12.2 s to over 15 s | 0.9 to 1.5 s | 2 |
| 10% loss, 5 ms: last of 5,000 handovers | 4.1 to 5.1 s | 0.5 to 0.7 s | 2 |
| 10% loss, 45 ms: last of 20,000 takeovers | 7.4 to 7.9 s | 1.6 to 1.9 s | 3 of 4; see below |
| 10% loss, 45 ms: last of 5,000 handovers | 2.2 to 2.7 s | 0.8 to 1.2 s | 3 of 4; see below |
| 1 Mbit/s, 45 ms: last of 4,500 takeovers | 6.8 to 8.8 s | 7.7 to 8.5 s | 6 |

## Still open: long paths and varying delay

A cell has at most 512 attempts per round trip, so 30,000 acquisitions take 6.5 s at 50 ms (9.9 s before). With 10% loss and a delay of 5 to 45 ms, 20,000 takeovers
take 5.1 to 20.1 s with 16 seeds, and 6.6 s in the median (17.1 s before, with one seed). `TestBulkAcquisitionOnLongPathIsTimely` and `TestMassTakeoverUnderLossAndJitterIsTimely` mark these simulated cases.

A limit of 32 attempts per bulk datagram in flight passed the first test, and was discarded. With it, one of three real runs at 45 ms and 10% loss lost 2,875 leases,
and the table's last row took 8.0 to 11.7 s.

## Still open: a path that has become longer

Only three heartbeats of a server without bulk work raise the base round trip ([bug 375](../fixed/bug-375-cell-change-delays-handovers.md)). Until then the delay counts as a queue, and about four datagrams are in flight.
`TestBulkAcquisitionAfterDelayIncreaseIsTimely` marks it: 10,000 acquisitions take 19.6 s (20.9 s before).
That is the likely cause of the fourth real run at 45 ms, 30 s after the delay began. The standby had 3,308 of 25,000 leases 28 s after the drain began (7,385 before).

Two prototypes were rejected. Neither passes the marked test, whose limit is 5 s.

| Rule | The 10,000 acquisitions | Other results |
| --- | --- | --- |
| Unchanged | 19.7 s | |
| Every heartbeat can raise the base | 8.6 s | `TestReelectionBehindOverflowingQueuesKeepsNewLeases` fails with both seeds; one loses 89 healthy leases. |
| Once a second, a loaded node empties its window and takes the next sample as the base, as in BBR | 24.8 s | The takeover with jitter takes 23 s with one seed, instead of 8 to 10 s, and a claim of that test gets no grant at all. |

A server cannot drain the queue that it shares with the others of a re-election, so a base that rises under load includes that queue.
