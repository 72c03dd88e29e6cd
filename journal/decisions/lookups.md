# Lookups and replica notification

## Problem

A lookup must be confirmed by the holder (R9), and every secondary must learn its primary every 3 s. In the fleet a
server's 500 secondaries have about 370 different holders, so asking each of them is about 900,000 datagrams a
second, most with one entry and each waking a process.

## Options

1. **Ask each holder.** This is the `baseline` commit.
2. **Piggyback confirmations on renewals.** No extra datagram, but the holder's statement precedes the follower's
   request unless the nonce comes from the previous renewal's reply. Answers would be up to 6 s old. Not built.
3. **Relay with one generation per holder,** as first sketched. Any ended term invalidates all of that holder's
   confirmations. At 200 ended terms a second and 370 followers each, that is 74,000 direct questions a second.
   Rejected by this estimate.
4. **Relay with retractions** (commit `d4b855d`). The vouch lists the ended terms by a 32-bit hash, so only their own
   followers ask again. The relay belongs to the holder's pod and sends the same bitmap to every subscriber. Chosen.

Option 4 cut the datagrams of `steady.yaml` from 56,539 to 11,729 a second; see [renewal.md](renewal.md).

## What went wrong

- **The fallback fed itself.** With 4,000 server processes on one machine, adding 2 million standbys made holders miss
  the relay's fixed 250 ms window. Every follower then asked directly, retransmitted after 20 ms, and made more
  holders miss it. The machine reached a load average of 8,000 and did not recover. Three changes followed: a
  follower has a window of confirmations in flight, lookups are retransmitted by measured latency instead of minimum
  round trip, and the relay waits while vouches keep arriving, for up to a third of the interval.
- Making every follower wait that long for a report stretched notifications to 4.2 s when a relay failed. The wait
  now grows only with the latency that the follower has seen.
- A lookup round never ended while calls overlapped and the dead holder stayed silent, and a new holder that had
  denied just before its grant was never asked again. On 22 machines 9% of takeovers were never seen by their VM.
  Denials are now forgotten at each retry.
- A new watch could share a confirmation that had been asked for before the call. A scripted trace found it.
- 3,960 clients on 8 saturated cores stayed in direct confirmation for good: at a second per hop every lookup timed out, so
  no term was ever announced. The window of confirmations now halves on answers slower than 550 ms, and the same run keeps
  its latency near 100 ms. Timeouts cannot be the signal, because dead holders cause them too.
- In a retry storm a CPU-bound VM client sent up to 2,048 requests for every 64 replies that it read, and answered 60% to 100%
  "unknown". It now reads waiting replies first (which alone gave 1.6%), starts rounds only while fewer than 256 datagrams are
  unanswered, and serves the newest call first once a backlog has formed.

## Which lookups were unknown

The checker was made to print every "unknown" that it counts, with the observer, the holder and the term's age.

| Cause | Change | Its own gain (simulator) |
| --- | --- | --- |
| The checker took a crashed process for a healthy holder as soon as a new process ran on its host. The giveaway was servers that could not reach "themselves". | The check uses the process that began the term. Someone else reviewed it. | `rolling-restart`, same history: 1.187% to 0.018% |
| A later standby's watch asked only the dead holder, also after the records had expired and its own prepare had named the successor. Duplicates that were seconds late inflated the latency estimate. | The watch asks the cell from the expiry, a retry picks up the new holder, and only a peer's newest answer is a latency sample. | 8 candidates with 8% loss and duplicates: 2.73% to 0.029%. 30% duplicates: 1.35% to 0. A zone outage: 0.33% to 0.054%. One commit, so not separated further. |
| The retries for vacant volumes filled the queue of direct confirmations. | They have their own queue. | The same 8 candidates, after other changes had slowed locates: 2.58% to 0.11%. Moving a volume once its prepare names a holder: to 0.045%. |
| Acquisitions saturate all five members at once, and none reads a locate. Trying other members cannot help. | One lookup datagram per 63 acquisition datagrams. **This changes the design's strict priority**; renewals keep theirs. | Freeze p99 with 1 s leases on a busy machine, two alternating runs: 1,486 and 1,776 ms to 1,453 and 1,684 ms. That is within the noise; the unit test shows the rule. |

Failures:

- Probing a silent holder only every 400 ms saved datagrams, but with 1 s leases whole lookups fell between two probes after
  a partition (0.04% to 0.15%). The period now stays below the confirmation timeout. It also grew too fast for 50% loss
  (0.013% to 0.074%; 0.015% with a third of the step).
- One probe per tick for every standby raised two scenarios to 0.11% and 0.12%. Only standbys without a watch do that now.
- I blamed the new congestion signal for the 2.58% above. Three variants without it gave the same figure, and so did
  the commit before it.

On real processes, what remains falls in the seconds in which the machine's CPUs are saturated: VM calls with a
500 ms timeout return after up to 1.8 s, so their process was not running. With 40 servers in place of 320 and the
same lookups, the storm leaves 0.001% to 0.009% unknown.

## The two fixes for a saturated client

The storm with 120 servers and VM processes limited to 0.25 cores; named answers a second out of about 150,000, two runs each:

| Deferral while datagrams wait | Window of unanswered datagrams | Answers |
| --- | --- | --- |
| yes | yes | 149,400; 148,000 |
| yes | no | 149,600; 149,500 |
| no | yes | 98,600; 95,100 |
| no | no | 97,300; 97,900 |

The window did nothing, and a unit test showed why: replies to datagrams from before a reset were subtracted from the new count, so
it grew by 256 every period. I repaired it, queued calls per peer so that waiting fills datagrams, and removed the deferral
before this table was complete. That was wrong. At 0.18 cores the new window alone answers 94,000 and 103,000, the deferral alone
129,000 and 118,000, and both 122,000 and 128,000. The window earns its place when the other side is slow: with 320 servers on
an oversubscribed machine, 8.4% and 7.5% were unknown with it, and 11.6% and 22.7% without. Both stay.

## Datagrams and CPU of relayed confirmations

The guess was that they are most of the full fleet's 113,000 datagrams a second. Counted in the simulator, per 3 s: group renewals
240,000, churn 52,000, relays 48,000 (4,000 challenges, 4,000 vouches, 20,000 subscribes and 20,000 reports).

| Change | Gain |
| --- | --- |
| A subscribe stands for 8 rounds and is repeated after 4 | 15,000 of the 48,000, and three lost subscribes in a row cost nothing |
| A flat table of terms in place of six pointers per term | Applying reports: 12.4% to 5.5% of a steady server's CPU |
| A holder's queued volumes share one slot of the follow window | The flat table had lost the order by holder, so each fallback took one datagram per term. Servers' datagrams a second in `mass-expiry-8-candidates`: 442,000 to 133,000 (281,000 before all this work and that on prepares). |
| A subscription outlives the retraction of all its terms, and a report that overflows | One round of direct confirmations instead of three. A new subscription began with the previous round's log, which retracted everything again. |

Left: a holder retracts a term when its first standby changes. With 8 candidates that hits about 30% of the new terms after a
takeover, overflows the report, and costs one more round of direct confirmations. A message to the displaced standby would do.

## Collapse after a stall

After a 3.5 s pause of all 4,000 servers, the machine stayed at 550,000 datagrams a second. Reading the code showed four amplifiers. Each is
fixed and has a test, but their gains were not measured apart:

- Holders retracted every term whose renewal was late, and a retracted term needs a direct confirmation.
- Their joins went unanswered, so they scattered over other relays, which voided all announcements.
- Challenges and vouches had the lowest priority.
- A slot of the follow window was given up after 20 ms without an answer, long before a slow answer could shrink the window.

A term that only misses a vouch now stays subscribed, so one good round empties the queues. A single slow answer
is no longer the signal, because a late duplicate of a lost answer looks the same.

With these fixes the fleet still stayed at 600,000 to 840,000 datagrams a second, with 67% unknown and 38 leases lost.

### Measuring instead of reading

A throwaway build counted the reason for every direct confirmation in shared memory, per second. 560 servers with 280,000 volumes on 4 cores
collapse like the full fleet. Both earlier suspects were real but secondary: `Watcher.Next` asked again for 5,000 to 49,000 answers a second, and
sampling standbys ignored reports. The cause was that **every report overflowed, for four rounds in a row**. A holder that had renewed in
some cells retracted up to 128 terms of the others. The overflow then ended the subscription, although a comment said otherwise, and the next
subscription began with the same log.

A second failure was behind it. At a fault the harness has its VM processes watch every affected volume, here 21,000 each, and these clients
collapsed by themselves. One run per row, each on top of the rows above; the machine was shared, so small differences mean nothing:

| Change | Result |
| --- | --- |
| None | No recovery in 26 s; 4 leases lost in one of two runs |
| A holder renews before it retracts; a subscription survives an overflow; a vouch ends sampling; time inside `Next` does not age an answer (not measured apart) | Servers are back on the relay after 1.5 to 4.5 s. VMs send 300,000 locates a second for 20,000 answers, for good |
| A locate keeps its slot under overload; no watch starts during a receive backlog; a located watch is queued by holder | Recovery after 7.5 s |
| A stalled follower starts with its smallest window | Servers' lookup datagrams in the first 1.5 s: 40,000 to 21,000 |
| A client's own backlog counts as congestion. It had inflated the acceptors' round trips, and so the threshold | Locates for 280,000 watches: 1.07 to 0.55 million |
| Two pods, and a harness that for a while gave the VM processes the CPU weight of all servers | 7,376 leases lost: renewals took over 2 s |
| At most 8 holders in flight under congestion; locates keep their slots while no acceptor answers | 1,819 lost |
| No locate for a holder that is merely slow; locates keep a larger window, because a small one only emptied their datagrams | 110 lost |
| Standbys ask the cell 7 s after the last report (made for P5; other commits came with it) | 31,597 lost |
| That poll waits while holders are slow; 32 datagrams of calls while answers take 250 ms | 28,399 lost, with the pause inside a round. No gain shown |
| The harness's equal weights again; sampling from the first volume under overload | None lost; recovery after 9 s, or 5 s without the new watches |

So the fleet still collapses if lookup clients get half of a saturated machine: the servers then have little more CPU than they need at rest.

`steady.yaml --full-scale` with a 3.5 s pause of all hosts, on 32 cores of which 17 to 20 are busy before it, three runs each:

| Commit | Leases lost | Load is normal after | Late handovers |
| --- | --- | --- | --- |
| `2a99b0f`, with the VM processes' high weight | 256, 696, 1,965 | 14 s, 15 s, over 16 s | 137 to 208 |
| `0ba8cfd` before its last rebase | 0 | 8, 8 and 11 s | 2 to 4 |
| The same without the harness's 2 million new watches | 0 | 4.5 s | 2 to 6 |

The late handovers all began within 0.7 s of the end of the pause, while every process works off its socket buffers.

## Reports from many pods

A server got one report from each pod in which it follows a holder: 5 in the fleet, 32 at 50 pods, each with all of that pod's retractions.

| Option | Verdict |
| --- | --- |
| Ask directly where only one or two holders are followed | Two datagrams in place of one. Not built |
| The subscriber names its slots | Halves the log of its own pod at best, and saves no datagram. Not built |
| The holder names a retraction's followers, in a Bloom filter of 3 bytes | Built. A sole follower's retraction reaches 1 in 512 of the others, so an overflow needs 1,300 of the subscriber's own terms. 4 bytes would not fit 128 retractions into a vouch |
| The server's relay forwards the other pods' latest rounds with its own | Answers up to 3 s older. Rejected earlier for that |
| The same, with all relays in phase and a report held for at most 250 ms | Built. A forwarded round is about 25 bytes, since it lists the silent slots. Out of phase it costs datagrams, not age |

Simulator, 24 s without faults, pods of 40 servers and 20 acceptors, per node at 5 and at 50 pods. The filter and forwarding are one commit, because
unfiltered reports cannot share a datagram. The last row is described in [placement.md](placement.md).

| Change | Acceptor packets a second | KiB a second | Millicores | Server packets a second | KiB a second | Millicores |
| --- | --- | --- | --- | --- | --- | --- |
| None | 34.5, 59.7 | 3.6, 7.0 | 2.4, 3.0 | 24.0, 29.5 | 2.4, 3.5 | 1.6, 2.1 |
| Forwarding | 32.0, 40.6 | 3.3, 4.9 | 2.4, 2.9 | 23.6, 26.9 | 2.4, 3.3 | 1.5, 1.5 |
| Two-pod cells on 8 acceptors per pod | 32.0, 37.6 | 3.3, 4.6 | 2.4, 2.7 | 23.6, 25.4 | 2.4, 3.1 | 1.5, 1.5 |

With 4,000 servers (`large-fleet.yaml --seed 27`), the acceptors send 14.2 instead of 19.2 MiB a second, and the busiest node 325 instead of 1,333 KiB.
The full fleet on one machine sends 70,000 instead of 77,000 datagrams a second, on 4.06 and 4.13 cores; that commit had other savings too.

## Misses

- **Lookups per core-second.** Ten times etcd is 15 us per lookup, and the two datagrams take 11. In the profile of the client
  process, which also holds the servers, system calls are 36% and the scheduler 22%; handling a confirmation is 7% at the holder
  and 7% at the client, mostly cache misses. With 1,024 calls in flight over 3,960 holders there is little to batch. An answer from a
  cache would need holders to promise not to release, which R9 and P5 exclude.
- **Lookup p99.** At 60,000 a second the one lookup client's loop is near its limit, and half of its time is in sending. I
  suspected the alignment of ticks for the rise since `a9540d7`, and a busy machine agreed (39 against 13 ms). An idle one did not: 3.2,
  3.4 and 3.7 ms with 30, 100 and 300 slots. The rise is still unexplained.
- **Freeze with 1 s leases** was neither a cached dead holder nor the spacing of retries. For 400 ms, takeover datagrams of one to three
  entries saturated the acceptors, which answered 16,000 of 91,000 locates; the 40,000 confirmations then took about 100 ms.
  A 20 ms grid for proposes gained nothing measurable. Coarser tick slots did (see [transport.md](transport.md)).

## A watcher whose clock stops

Seed 40119351 stopped a watcher's clock and delayed a report, so `AskedAt`, computed on that clock, was later than the round. Dating every answer by the
subscribe would make it up to eight intervals older. The watcher instead sends a clock sample before each round, which the report returns (`9b9dd7c`). A holder's
vouch carries it for free, and other clients pay one datagram per relay and interval.

## Fewer questions in a mass takeover

`040ddcb` and `df153f9` let watches and later standbys confirm a young term on their tick, put early prepares on a coarser grid, ignore a few slow holders, and keep
the lookup window open while a peer reports a queue for its CPU. Their gains were not recorded separately. Three alternating runs on real processes, which
also include `2984b99`:

| Lag p99; unknown lookups | `35751a5` | `bb35741` |
| --- | --- | --- |
| `rack-failure` | 211-214 ms; 0 | 211-223 ms; 0.0001% |
| 8 candidates | 485-845 ms; 0.01-0.56% | 295-567 ms; 0.0002-0.08% |
| `rolling-restart` | 0.016-0.16% | 0.008-0.036% |
| Full fleet, rack failure | 242-308 ms; 0.002-0.10% | 263-271 ms; 0.01-0.09% |

One part, which let later standbys postpone their poll of the cell too, made handovers late and was removed afterwards. The gain with 8 candidates went with it: `db67e1d` has
610-1,056 ms and 0.12-0.67%, alternating with 631-854 ms and 0.12-0.38% for `35751a5`.

## The second engine

Everything above describes `27295ca`. There, lookups had their own windows and retransmissions, and takeover depended on them. The rewrite
puts them on the channel layer. All figures are from the simulator, one seed each, while the lease layer was still changing.

| Option for the relay | Verdict |
| --- | --- |
| Holders send heartbeats from a timer: 2 datagrams per interval | Not built. If the clocks of watcher and relay stop together, a delayed heartbeat looks fresh. Only a request proves the order. |
| Everyone polls: 4 datagrams for a holder | Not built. More wake-ups than the old 3.25 datagrams. |
| The relay asks, the heartbeat carries the fetches, and other clients poll | Chosen: 3 and 2 datagrams. A position in a log replaces the subscriber table, standing subscribes, clock sample messages and report reassembly. |

The code did not shrink: about 3,200 lines against 3,300. It now includes the holder's side and the waits at the cell.

The window took the most tries. `overload-lookups` offers ten times the capacity from 100 clients; in `slow-minority` one rack answers after 400 ms. Each row builds on those above, unless it says otherwise.

| Window | Overload: leases lost, lookups answered | Slow minority: unknown calls |
| --- | --- | --- |
| At least 32 slots for readers, and a base round trip from any idle moment | 48,104; 15,282 | |
| At least 2 slots, a multiplicative decrease, and a base that is kept for 15 s | 0; 10,600 | |
| Confirmations before locates, which had starved them; 1 slot | 0; 125,766 | |
| A pause at the minimum, and growth of 1/32 per answer after queueing | 0; 104,341 | 48% |
| A peer that stays slow without loss is no signal, but a loss after queueing is | 0; 106,320. A later run lost 2,033 | 22% |
| Instead, full growth and a pause only after loss | 231; 49,505 | 2.2% |
| Growth of 1/8, and no repeats for a second after queueing | 0 in three seeds; 102,000 to 122,000 | 7.2% |
| Probes and repeats at 6 a second instead of 24, with a longer queue in the file | 0; 96,678 against 40,529 | 9.9% |

One window cannot tell a slow rack from a congested one, so this is a trade-off, decided for the leases.

Wrong guesses:

- That a push arrives after the grant. Under 5% loss the candidate often still denies, and no second push follows. Asking it again took the
  unknown calls of a short retry storm from 5.9% to about 0.01%; other changes came with it.
- That every member learns of a new holder at once. With acquisitions through one majority, a query must wait at a preferred member.

Misses: at exactly the nominal capacity, `overload-lookups` answers only about 1,500 of 5,000 lookups a second, fewer than the 4,200 at ten
times, when datagrams are full. Rounds then fail too, and watchers add their own queries. A holder whose renewals are late invalidates up
to 88 terms, where the old one skipped the round.

## Credit in place of the adaptive window

With that window, `overload-handovers` lost 8,960 established leases, and none with the lookup layer silenced: the watchers' reaction to handovers took
the capacity. Jitter also paused it. Credit per answer replaces the pause, the usual round trip, the early release of slots and the refunds. Simulator, each
file's own seed. Rows build on each other, and the lease layer changed between them, so only compare within a row.

| Change | Gain |
| --- | --- |
| Credit, a threshold of 100 ms, and yielding to a lease backlog (not measured apart) | `overload-handovers`: 8,960 lost to 0. Unknown in `handovers-duplicated-reordered`: 6.5% to 0. But `overload-lookups` lost 185. |
| A timely answer halves the refill time instead of resetting it | `overload-lookups`: 185 lost to 0; 669 to 3,156 answers a second. A client's own rack always answers in time. |
| Yielding outlasts a backlog by 20 times its duration | `flapping-rack-fail-back`: 1,663 late handovers to 0 |
| A watch asks the cell once per dead holder; a busy peer's late answer stops the refill (not measured apart) | `narrow-takeover`: 134 late grants to 0, but 4 leases lost |
| Answers count after their timeout, and the lease window shrinks behind a queue | `overload-handovers` with 48 pushes per acceptor: 8,982 lost. With a minimum of 6 slots 645, and with 2 none. |
| The loss timeout follows the round trip over all peers | The same with 3 slots: 28 lost to 0. With 6 slots it was worse. |
| A call does not wait for a datagram older than 10 ms | Unknown at 10% loss and 98 ms: 0.32% to 0.15% |
| Pushes wait for the end of a burst | `takeover-8-candidates`: median lag 323 to 294 ms, against 259 without lookups |
| No repeats during a mass change | `flapping-rack-fail-back`: 2,416 late handovers to 0. `narrow-takeover`: 83 late grants to 0. |
| No empty probes under load | `overload-handovers`: 9,000 lost to 0 |
| No early release of slots during a mass change | The same: 6,037 to 13,735 handovers |

The last three undo, under load, rules that were added for the liveness of single volumes. Anything that bypasses the window needs a run of `overload-handovers`.

What failed:

- Shrinking the acceptor's window on acknowledgements had no effect. In the collapse every push times out first.
- Standbys that ask after a mass takeover instead of waiting at the cell (`0492fce`). Their questions met the later takeovers, and 1.7% of lookups were unknown against 0.3%.

A client whose peers are mostly 100 ms further away than its nearest one still counts as congested, and sends about 6 datagrams a second.
## Answers that wait for others

With one slow holder, 4% of a batch's answers named a server that had been replaced 0.4 s before the return. A slow consumer of
5,000 watches got about 64 volumes from two calls in three, because `Next` returned with the first refreshed answers.

Repeating passes until all answers are fresh was rejected on paper: with three different round trips it never ends. A batch has at
most two passes, and the second refreshes its answers without waiting for those lookups. `Next` waits for all refreshed volumes,
and refreshes the finished ones only while no answer arrives.

## "Unknown" without a question

The audit's `four-pods` failed with 60 of 52,284 watch answers unknown, and no unknown lookup. Its histories put these answers in two places: the
seconds after a pod's isolation ends, and after an acceptor dies during a bulk acquisition. The timer that reports "unknown" and the query's passes
had the same period but any phase, because calls and a record's expiry restart a pass. So a watch reported "unknown", asked 900 ms ago, although
its last request was up to 3 s old. Passes now begin one watch timeout before the answer is due.

Reading the code showed a second cause: a watch without a candidate asked all members only in its first pass, even if no majority had answered.
After a partition it could rely on one member without a record indefinitely.

## Credit for requests that can succeed

After all nodes had restarted, VM clients stayed mostly "unknown" for 10 s with idle CPUs. Their traces showed 12 datagrams a second, all to dead
holders: the sweep of idle peers had forgotten their timeouts, and without answers the refill time never shortened. Simulator; rows build on
each other, and the lease layer changed meanwhile. "Restart" is the last event of `rolling-restart` at a quarter of the volumes, on shared cores.

| Change | Gain |
| --- | --- |
| The sweep keeps timeouts; silence shortens the refill time; "unknown" waits while the node yields (not measured apart) | Restart: 6.7% unknown to 1.25% |
| A vacant volume's watch asks one member, also during the restart wait | Restart: 554,000 datagrams to 537,000 |
| "Unknown" also waits for requests to responsive peers | Restart: 0.97% to 0.05% |
| A silent holder is asked again only after a renewal of its record | `rack-failure` without calls: 650,000 datagrams to 563,000. It costs `heavy-loss` 0.16% unknown instead of 0.07%, all just after the 50% loss |
| A call is repeated after its usual round trip, not 40 ms later | 10% loss at 98 ms: 0.072% to 0.027% |
| No confirmation in a call's last round trip, and a hint from each locate | `overload-lookups`, one seed: 3,479 answers a second to 5,909 and 5,153, each by itself |
| A late answer returns no credit | The same, four seeds: about 5,000 to 8,800, and 0.87 to 0.93 of the peak. Eight fresh seeds at the end: 0.88 to 0.95 |
| No penalty for 10 ms of delay while yielding, no reserved credit, no skipped hedge | Slow rack: 0.053% to 0.014%. The penalty had starved the calls of a busy server in the audit |
| No yielding for late acceptors alone; no suspects while answers are slow; holders in order of volume key | Slow rack, other seeds: 0.043% to 0.029%, 0.016% and 0.011%. One seed in 34 still exceeds 0.1% |

What failed:

- A threshold of 20 or 50 ms gave about the same throughput as no credit for late answers. It was dropped on paper: a path that becomes 100 ms longer must keep working.
- A separate account for late peers and probes gained nothing under overload, and left 8.5% unknown with a slow rack.
- Two units for a very quick answer helped under loss, but raised the restart from 0.08% to 0.16%.
- Asking holders in the order of their last confirmation was worse than any mixed order: 0.077% with a slow rack.

Rules that stay, because their removal was worse: the postponed pushes (`narrow-takeover`, lag p99 1.7 to 2.5 s), the repeats on long paths (0.017% to 0.042%, removed
together with two others), and the preference for members that are not starting (restart, 0.08% to 0.27%, removed together with a drain's notifications).
