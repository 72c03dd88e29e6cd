# Fencing tokens

## Problem

A token is a ballot counter, and acceptors keep counters in memory. On real processes a token fell from 995759 to 66 after a
restart, and two servers got token 2 for one volume. Replicas then refuse the new primary and accept the old one. The checker did not
look at tokens, and the audit exempted exactly these cases. `docs/protocol.md` has the rule that replaced this.

## When to ask peers

Votes are gated per cell, and that gate also refuses renewals, so waiting for a dead peer would cost leases.

| Option | Result |
| --- | --- |
| Ask at the end of the restart wait | Not built. A silent peer adds its 2.5 s timeout to P4. |
| Ask a quarter of the wait earlier, and advance the peers' clocks by the local time since | Chosen. The floor rises at the instant the wait ends. |
| Stop voting at every new configuration until peers answer | Not built. All members would refuse renewals together, typically while a dead member is being replaced. |
| Raise the floor repeatedly while a cell is joint | Not built. Every raise voids the promises in flight, which could starve acquisitions on slow links. |
| Poll while joint, and raise once when that ends | Chosen. An acceptor also votes in configurations newer than its map, so the first request that names one raises the floor too. |

Of two middle clocks the lower counts. Peers' counters repair a floor that is too low, but nothing lowers one.

## What each source gives

| Removed | Random schedules that fail `token_order` | Scripted case that fails |
| --- | --- | --- |
| Nothing | 0 of 40,000 | |
| The whole floor | 21 of the first 460 | |
| Wall clocks | 22 of the first 583 | |
| Peers' counters | 0 of 2,000 | A rolling restart of idle cells after the clocks were set back |

The schedules had wall offsets of 5 s with leases down to 0.5 s, and stepped clocks by hours, which puts most of them outside the
promise. Three seeds in four now scale these errors to the lease. The 40,000 schedules had 853,039 terms, and 1,735 tokens out of
order outside the conditions.

## The limit of a minimum token

After a restart of everything, the valid minimums cannot depend on any state. The token that follows the highest valid minimum is
therefore itself invalid, whatever the limit. The question is only which volumes can get there.

| Option | Result |
| --- | --- |
| 2^48 above the highest counter seen, as released | One volume's minimum lifted all others above what a new client accepts. |
| An absolute limit, and more only if the cell has reached it | The same after a restart of everything, because floors spread the high counter. |
| A limit that rises with the wall clock | Complete, but a call would then fail because of a clock. |
| An absolute limit of 9e15, and counters far above 2^52 raise only their own volume's floor | Chosen. Lifting another volume to the limit takes 4e9 calls that each add 2^20. |

A fixed threshold for floors was the first idea. A minimum just below it lifts every volume across it, so the threshold follows the floor.

## A side effect

Longer counters changed the simulator's timing, and seed 21 of `crash-in-contended-acquisition.yaml` lost a lease. The fault was older:
5 of 300 seeds failed before and 7 after. In seed 21 a first attempt was granted on a bare majority just before a voter crashed. On long
paths such an attempt is now renewed first. The other seeds were not examined.
