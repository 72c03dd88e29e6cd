# Repeats, the window and group moves under congestion

## Problem

The channel had five ways to decide that a peer is behind a queue, and they had been selected on the tests' own seeds. On fresh seeds `overload-handovers` lost
leases in 18 of 39 runs, and `narrow-lookups` in most. A count of datagrams by kind showed why. An acceptor behind 1 Mbit/s got twice as many repeats and empty probes as
heartbeats, so the lease layer alone kept its queue full. In a re-election, each new term was sent twice, because it moved to a collector.

## Changes

All figures are simulated. Each row includes those above it, and other changes were made in between.

| Change | Gain |
| --- | --- |
| Two waiters at a restarted acceptor are uncontested | 0.6 single renewals per election; a similar scenario had 5.4. With the rows below, a restart of all real processes lost no lease instead of 69 to 292. |
| A cohort closes early, and one with attempts joins no other's step | By itself: 4.3 single renewals per election after a partition instead of 5.8. |
| Optional work is not repeated (N5, N6) | By itself: no lease lost in `narrow-lookups` with six seeds. Four of them had lost 142 to 542. |
| No merge or retirement of groups in a mass change, with a window of 2 | `overload-handovers`: 0 of 39 runs lost leases. |
| One timely peer passes a stalled window, which then shrinks | Replaces the release of overdue slots. `pauses` failed 14 of 26 runs with neither, 1 with this, and 0 with the old rule. It costs 15% of the handovers in overload. |
| Late answers move the window to 3, and only loss below that | `overload-handovers`: 0 of 78 runs lost leases. With a fixed minimum of 3, 7 did. With 6, 17 of 39 recovered too slowly. With 2 whenever answers are late, a 239 ms path had 14 failures in 3,000 schedules, against 4 with 6. |
| An attempt that a majority blocks gives up at once | 7 failures in 8,000 schedules on that path instead of 11, together with a shorter first loss timeout. |
| Nothing is repeated to a late peer; a slow member becomes active in no cell | `narrow-takeover`: 2 of 17 runs failed instead of 7, which is the rate before this entry. |
| A holder leaves a relay that answers late | `narrow-lookups` with the relay on a narrow link: 0 to 264 leases lost instead of 557 to 916. |
| Empty probes are deleted | They had become nearly unreachable. 5 of 18,000 dense schedules fail, against 2 before the last three rows; two are handovers just after a long delay. |
| A contested attempt that knows a longer blocking record proposes again, uncontested | Found by seed 2970 of `TestRandomNetworkKeepsInvariantsAndRecovers`, in the largest class of lost leases. It cannot help if the block is learned after the grant. |

## What failed

- **Priority for timely peers**, and a bypass that did not shrink the window. Peers in the same rack answer most often, so their answers kept the window large: 11 and 23 of 26 runs lost leases.
- **Renewing a cohort despite a failed attempt** saved 3% of the single renewals, and weakens R7.
- **Uncontested grants for any two waiters.** Further candidates were still arriving, and a crashed loser blocked members for 3.5 s. We first blamed the previous item.
- **A lane for handovers** halved the late ones in a re-election, but 32 of 39 overload runs then recovered too slowly. With only its proposes it gained nothing.
- **No locates for a silent holder until its takeover** (`ab996c1`) took the lag p99 with 8 candidates from 772 to 720 ms with one seed. It was reverted: watches then reported "unknown" for 8 s after the holder had returned.

## What remains

- With a majority of a cell behind 1 Mbit/s links, the steps and probes of 320 servers do not fit: `narrow-lookups --seed 5015` loses 18,408 leases. Replies bypass every limit, so a
  host on such a link cannot protect its renewals from the lookups that it answers.
- In a drain, the releasers' new prepares are a fifth of the lease datagrams, and are of no use for 900 ms. Postponing them may give real machines the margin that they lack. It was not
  built, because it leaves a second handover of the same volume little of P5's second, and no machines were available to measure it.
- With 8 candidates the lag p99 rose by about 200 ms at `95e6809`. Its locates during the takeover were a part of that. The rest is not found; acceptors push 80% more acceptances to watchers.
