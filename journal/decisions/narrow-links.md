# Narrow links

## Problem

Hosts "can talk" at 1 Mbit/s, or 125 kB/s, yet such runs lost leases. A link's queue has no classes, and no sender followed the
bandwidth. Counting the bytes per host and entry kind in the simulator (320 servers, 160,000 volumes) showed:

| Fault | Offered to the narrow host |
| --- | --- |
| 30,000 new watches | 464 kB/s of confirms, mostly retransmitted. The holder then missed a relay round, and all its standbys asked too. |
| A rack's takeover | 100 kB/s each of prepares and renewals, for an acceptor that no majority needed. |
| A rack's drain | 2,600 kB/s for that acceptor. It sent 950 kB/s of notices, because standbys had left it out. |
| None, on the relay | 86 kB in one burst every 3 s. |

## Bounds

A datagram costs about 95 bytes besides its entries, so batching matters more than the size of an entry.

| Operation | Bytes | At 1 Mbit/s |
| --- | --- | --- |
| Draining `n` leases to 280 standbys, notices only | 26,600 + 32 `n` | 3,000 in the second of P5 |
| Receiving a handover | 265, or 110 without relaying the release | 470 or 1,100 a second |
| 20,000 takeovers at each of 12 acceptors | 790,000, or 470,000 with bare majorities | 6.3 or 3.8 s, without headers |

## Results

Lost leases, late grants and late handovers; one simulated run each. The scenarios add events to `steady.yaml`, and limits apply
both ways unless stated. The design was tuned on the first 14 rows.

| Narrow hosts | Other event | `e64e665` | `c3eb7de` |
| --- | --- | --- | --- |
| A tenth, 1 Mbit/s, 2 s queue | None | 1,779, 0, 2 | 0, 0, 0 |
| A tenth, 1 Mbit/s, 1 s | Tenfold lookups | 487, 0, 1 | 0, 0, 0 |
| A tenth, 1 Mbit/s outbound, 2 s | 20% more volumes | 0, 0, 4 | 0, 0, 0 |
| A rack, 1 Mbit/s, 500 ms | 80 servers lose power | 5, 365, 2 | 0, 0, 0 |
| The same, 50 ms | The same | 0, 81, 1 | 0, 0, 0 |
| 80 servers, 1 Mbit/s inbound, 2 s | 40 lose power | 0, 55, 0 | 0, 0, 0 |
| A rack, 2 Mbit/s, 200 ms | It is drained | 0, 0, 923 | 0, 0, 0 |
| A rack, 1 Mbit/s, 500 ms | Another is drained | 134, 0, 2,313 | 0, 0, 196 |
| The same | It restarts | 0, 0, 9 | 0, 0, 3 |
| A tenth, 1 Mbit/s, 200 ms | They are drained | Not run | 0, 0, 469 |
| All, 1 Mbit/s outbound, 200 ms | None | 6,475, 275, 52 | 0, 0, 29 |
| The same | 40 lose power | 5,764, 24,723, 107 | 601, 16,674, 109 |
| All, 2.5 Mbit/s outbound, 100 ms | The same | Not run | 0, 4,025, 15 |
| All, 5 Mbit/s outbound, 1 s | 80 lose power | 4,131, 38,999, 101 | 0, 0, 15 |
| Row 4 with seeds 5 to 8 | | Not run | 0, 4, 14 and 8 late grants |
| A quarter, 1 to 4 Mbit/s, 800 ms | Surge, 40 lose power | 2, 1,457, 4 | 0, 1,374, 4 |
| 6,000 random schedules from seed 20000000, 1 Mbit/s, 200 ms | | 10 fail (`108d16f`) | 6 fail |

Three other untuned runs passed: a rollout with drains at 10 Mbit/s, creates and handovers at 1.5 Mbit/s inbound, and a takeover with 3%
of the hosts at 1 Mbit/s and 5% loss. `narrow-drain.yaml` also passes in process mode.

## What each change gained

Only the rows marked "off" switch one mechanism off in an otherwise equal build. The others compare successive builds.

| Change | Gain |
| --- | --- |
| Lookup window per peer | Alone: rows 1 and 2 pass, row 11 loses no lease, and row 4 has 159 late grants. |
| Congested members are left out of retransmissions | Off: row 4 has 139 late grants instead of 0. |
| No retransmission while replies drain | Off: row 14 has 4,890 instead of 0. |
| No phase timeout while replies drain | Off: rows 4 and 14 have 7 each. |
| Delay window for attempts and releases | Off: row 4 has 6. |
| Packet trains and pacing of the own link, with long first grants and member selection for handovers | Row 7: 1,468 late handovers became 155. Row 8: 254 lost leases became 0. |
| Loss multiplies a member's queue delay, with the refill of single members | Row 5: 91 late grants became 0. |
| Relay pacing, with fewer questions after a missed vouch | Relay's rack at 1 Mbit/s and 1.5 s during a takeover: 47 late grants became 0. |
| Known tombstones are omitted, with longer phases | `narrow-drain.yaml`: 42 late handovers became 0. |
| Renewals wait up to 80 ms for the link, with first grants of 3.5 s | Row 4, three seeds: 155 late grants became 2. |
| Pauses and pacing while queues overflow | Row 13: 5,258 lost leases became 1,393. |
| Datagrams 2 ms apart in that state, and a faster average | Row 13: 1,393 became 0. Row 12: 5,623 became 449. |
| Three equal round trips reset the pacer's base | With 45 ms of delay and 10% loss, the median lag fell from 595 to 334 ms. |

On wide links `steady` sends the same packets, and `rack-failure` keeps its lag of 198, 201 and 203 ms (median, 99th percentile,
maximum). In `mass-expiry-8-candidates` the 99th percentile went from 212 to 213 ms, but the maximum from 216 to 346 ms. The delay window
causes that: an earlier build had 306 ms with it and 217 without. Starting it only at a round trip of 10 ms did not help.

## What went wrong

- Four evenly spaced replies were taken for a narrow link. Jitter produces them on some of 320 servers, which then delayed their
  releases: 85 late handovers. Reordered replies now outweigh trains.
- A full drop-tail queue has a constant delay, so it passed for a longer path and turned pacing off. Only loss tells them apart.
- Such a queue takes the first datagram of a burst and drops the rest, so a renewal round never reached a majority.
- Strict priority for renewals made them leave one by one, at five times the bytes.
- Three prompt replies ended the estimate, but acceptors in the same rack may be on this side of the narrow link.
- A member that was left out was never measured again. Failed attempts now count towards the age at which it is asked.
- Exempting the server on an acceptor's host from pacing and the delay window gained nothing, and lost 9 leases.
- A minimum delay window of 40 operations instead of 16 gained nothing.

## One pacing interval

The overflow pause, a saturation test and the pacer each had an estimator, and they caused most of the new random failures. `2984b99` derives
all reactions from the pacer's interval, and deletes the pause, the expedited handover and the limit on late releases. Its parts were not recorded
separately. `BenchmarkFlowControl` with seed 11, which it was not tuned on, gave these lost leases, late grants and late handovers:

| Case | `ab45c4b` | `2984b99` |
| --- | --- | --- |
| `all-1M-steady` | 0, 4, 29 | 0, 0, 0 |
| `all-1M-takeover` | 2,499, 18,742, 107 | 0, 14,453, 92 |
| `all-5M-takeover` | 0, 389, 25 | 0, 0, 0 |
| `quarter-takeover` | 0, 1,724, 5 | 0, 5, 3 |
| `small-all-1M-long` | 1,089, 6,376, 46 | 0, 1,387, 29 |
| `drain-from-1M`, `drain-to-1M`: late handovers | 1,083, 363 | 247, 148 |
| `rate-14000`, `rate-7000`: lag p99 | 1,300, 1,251 ms | 666, 637 ms |
| `small-lossy-takeover`, `small-lossy-drain`: handover p99 | 407, 253 ms | **1,974, 456 ms** |

It also took jitter for a queue; [liveness.md](liveness.md#jitter-and-contention) has that.

## Drains

`narrow-drain.yaml` passed with its own seed by luck: 66 of 72 seeds failed. The counts are late handovers.

| Change, alone | 30 seeds | Result |
| --- | --- | --- |
| None (`2984b99`) | 700 | |
| In a drain, an acceptor sends one of its first four notices, and the last | 449 | Kept. Without the last: 391, but one loss would then matter |
| New terms grow after the drain | 609 | Kept; 257 with the previous row |
| A narrow link limits the pacing interval to 80 ms | 443 | No: `small-all-1M-long` lost up to 1,800 leases |
| No tombstones in answers to renewals; to promised proposes; to bulk proposes | 653; 692; 694 | No |
| No bulk acquisition; no relayed release; bare majorities | 732; 789; 891 | No |

With 72 seeds the total went from 2,632 (`ab45c4b`) to 1,435 (`2984b99`), 596 with both changes, and 479 at `db67e1d`.

## Open

- The remaining late handovers that were traced go to a server whose host also runs an acceptor. That acceptor receives about 2,000 releases in
  the same second, and a server cannot tell it that their link is narrow.
- A cell that needs a narrow member, because one is dead and two are narrow, still collapses in a takeover: `quarter-takeover` with seed 13 has
  about 7,700 late grants, and loses up to 21 leases.
- `drain-from-1M` with seed 21 loses 21 leases (`d4f5913`); that is not traced.
- With all hosts at 1 Mbit/s, half of the lookups are unknown.
