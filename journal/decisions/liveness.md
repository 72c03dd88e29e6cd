# P4, P5 and P7 in random schedules

## Problem

A million schedules had 6 failures of P4, P5 or P7, and the checker excused 141 more findings. With the excuses turned
into failures, 400,000 further seeds on `4b947d8` gave 29: 22 handovers behind a faulty third candidate, 2 other late
handovers and 5 lost leases.

At one failure in 50,000 schedules, each cause took minutes to find. `--background` puts one impairment on all links for
the whole run, and found the same causes, and more, in seconds.

## Causes

| Promise | Cause | Change |
| --- | --- | --- |
| P7 | A rival's promises stayed valid across retransmissions. When a member left its restart wait, the rival completed its majority and proposed there, although another server had won meanwhile. It then crashed with one of the holder's members. | A higher ballot in a reply, or a restart wait that ends during the phase, starts a new attempt. |
| P7 | A first grant ended before a crashed process's records on a minority did. | The first grant outlasts the records that it knows of. A 0.5 s lease cannot ask for more, so its grant waits up to 150 ms. At first both sides of a split vote did so and prolonged each other; now only a majority does. |
| P7 | That longer first grant had a side effect: a candidate that had just seen a live rival's acceptances proposed, lost, and left records that outlasted the winner's. | It leaves a newly seen rival one retransmission first. |
| P7 | Such a record expired 23 ms before the deadline, between two retransmissions. | The holder renews at the expiry. |
| P7 | A first standby proposed without a prepare (R12) right after a rejection, or after an acceptor's notice, which comes 50 ms late. Another standby was winning. | It prepares in both cases. |
| P7 | A 0.5 s grant rested on acceptances that were 120 ms old, so a rival's later ones outlasted it. | It is renewed at once. |
| P7 | A grant that had split the vote waited 58 ms for the growth grid, and one of its members and the rival crashed meanwhile. | A grant after failed attempts is renewed at once. |
| P7 | A term was won on the acquisition ports, and a member had a dead flow on the renewal ports. | Every third transmission uses the other ports. |
| P7 | Replayed replies displaced all nine round trip samples, and looked like a draining queue. Retransmissions stopped. | Overtaken replies count for neither. |
| P7 | On a 480 ms round trip a first renewal had two transmissions. | Stretching and backlog leave a term about eight. |
| P5 | B released before its predecessor A had seen the term. Both yielded, and 1% of drift decided who came back first. | The acceptors remember A for 1 s and notify it. This replaced a direct notice and a 60 ms offset, which both failed in a chain of three releases. |
| P5 | A delayed prepare removed its sender's later registration. | A registration has a counter. |
| P5 | Turns of at most 60 ms were shorter than an attempt, and rejected rivals chose equal counters. | Turns cover three round trips; a random counter step; a preempted propose is repeated once. |
| P5 | A crashed holder had records on two members, and the standby had given up on a lossy one that was free. | A handover keeps asking it. |
| P5 | A standby's sample found a new term of the same holder, which did not know the standby. | The sample compares the token. |
| P5 | Answers that had waited through an acceptor's pause started 1.8 s of pacing. | A round trip without any queue shortens it. |
| P4 | A deaf proposer with a stale, short round trip raised the promise every 0.6 s. A healthy rival with a 480 ms round trip never caught up. | An unanswered prepare keeps its counter. |
| P4 | With that counter kept, a reply that had been held up for 20 s still counted, and its time left was taken to start halfway. | It starts at most 0.3 s after the request. |
| P4 | A candidate waited for a minority's record without asking a slower member that was free. | It asks. |

Two failures were the simulator's. A version comparison did not make the peer fetch a newer map, as it does in
production. And new members that wait for each other's stored maps (C4) were recorded as voting.

## Gains

Failing schedules of 6,000 (1,500 in the last column), with the same seeds. Each row adds to those above it.

| Change | 10% loss | and 0-39 ms | and 39 ms | 239 ms | 239 ms, 10% loss |
| --- | --- | --- | --- | --- | --- |
| Outdated promises, yields, registrations | 2 | 18 | 58 | 13 | 52 |
| Unanswered prepare, repeated propose, replayed replies | 0 | 5 | 11 | 4 | 42 |
| Longer turns, 50 ms retransmissions in a handover, more for young terms | 0 | 1 | 6 | 1 | 2 |
| Random counter step, extended first grant | 0 | 0 | 1 | 3 | 1 |
| Pacing for queues ([multi-machine.md](multi-machine.md)) | 1 | 0 | 22 | 2 | 3 |
| Handovers bypass the pacing (of 12,000) | | | 5 | | |

The changes within a row were not measured one by one. Each has a scripted trace that fails without it
(`mutation_progress_test.go`).

## The million

| Commit | Seeds | Failures |
| --- | --- | --- |
| `9ab5ac6` with the shorter pacing | 0 to 373,819 | 1, fixed |
| `977d447` | 330,000 to 999,999 | 2, fixed |
| `f8e23e3` | 0 to 999,999 | 0 |
| `108d16f` | 94,346 fresh ones from 30,000,000 | 1, fixed below |

The last three fixes came from the million's own seeds, so its clean run overstates how rare failures are. That one,
seed 30037122, loses a 0.5 s lease that is 1.5 s old. Under a flapping partition the holder's records lapsed on two members,
a rival proposed there, and was cut off before it could release. Its first grant is as long as the whole lease, so it outlasted
the holder's time left.

## One rule for a new term

Of 13 leases lost at 239 ms and 10% loss, 12 had been granted with 0.5 to 0.9 s left. Six rules tried to make a first grant long enough:
outlasting known records, extending it once, aged, congested and old-sample acceptances, and renewing an aged grant. Now a win that
is contested or short of time is renewed before it is granted. A lease below 2 s starts with half its duration, which fixes seed 30037122.

Failures are too rare to compare rules, so a patched build counted near misses on harder schedules (6 to 13 steps, 6 or 12 volumes,
more candidates). A grant is *exposed* if a rival's record outlasts it. Rows after the third change one thing in it.

| Variant | 39 ms, 10% loss, 1,500: exposed | handovers over 0.7 s | 239 ms, 10% loss, 1,000: exposed | grants after 5 s | Result |
| --- | --- | --- | --- | --- | --- |
| Before | 306 | 15 | 736 | 449 | |
| Extend a contested win | 133 | 26 | 317 | 803 | Kept |
| and a refused propose goes on, and few proposes are not stretched | 132 | 16 | 296 | 427 | Kept |
| A rejection is no sign of a rival | 304 | 6 | 656 | 307 | No: P7 before P5 |
| A propose after a rejection leads by 256 | 132 | 10 | 290 | 304 | Kept |
| Retransmit a propose to all members | 120 | 16 | 292 | 382 | No |
| No repeated propose | 22 | 54 | 8 | 1,270 | Now only up to 120 ms |
| No duel delay | 131 | 16 | 288 | 427 | Deleted |
| No wait for a newly seen rival | 122 | 17 | 360 | 459 | Rule kept |
| A new counter for an unanswered prepare | 133 | 13 | 319 | 406 | Rule kept |
| No check for outdated promises | 134 | 13 | 292 | 392 | Deleted, then restored |
| No random counter step | 126 | 21 | 292 | 427 | Deleted, then restored |

- The counts were wrong about the last two rules. Within 70,000 schedules a rival proposed on promises from before a short term, and two
  candidates tied twice in a row.
- The repeated propose causes nearly all exposure, because it bypasses the promises. Plain Paxos with a backoff of two to six round trips
  has almost none, but failed P4 or P5 in 16 of these 2,500 schedules.
- The extension was first another propose. A rival's prepare could reject it, so it became a renewal.
- Never stretching retransmissions doubled the requests on slow links.
- The cost is one more round trip. The median takeover lag of `slow-links.yaml` rose from 1.27 to 1.78 s, and handovers over 0.7 s at the limits
  from 25 to 37 in 3,000 schedules. `rack-failure.yaml` is unchanged. Granting an old handover at once and skipping the first standby's
  first backoff regained a quarter, which did not justify two more rules.

Further causes, from fresh seeds:

| Promise | Cause | Change |
| --- | --- | --- |
| P7 | One slow member stretched a rival's phases to 1.5 s and its first grant to a whole 0.5 s lease. | Both are bounded by the lease. |
| P5 | A standby resumed after a long pause, and waited 1.6 s for a holder that had died meanwhile. | It asks the cell at once. |
| P5 | Two healthy members were left out as congested, in favour of one whose replies were too late to be timed. | Its latest round trip counts too. |
| P5 | A releaser's notices and release were lost as it stopped. Its successor released within 0.2 s, and nobody knew the third standby. | Open. The notice would have to carry the standbys. |
| P7 | Eight candidates with 0.5 s leases fill a 1 Mbit/s link that also duplicates. | Open. |
| P6 | A lookup client's clock stopped, and a report from that time reached it later (seed 40119351). Its watch dated the answer too late. | Open. The clock is outside the model, but the scenario schema excuses only replicas and cells. |

## Large scenarios

Sixteen scenarios of 160,000 volumes, with nearly every kind of event, had no violation. Three exceeded 0.1% "unknown":

| Scenario | Share | Cause | Change | Share after |
| --- | --- | --- | --- | --- |
| A flapping rack | 0.40% | The checker's interpolation ([checker.md](checker.md)) | | 0.001% |
| A rack fails at 10% loss and 0 to 49 ms | 0.38% | Watches filled the window of the calls | They no longer count in it | 0.107% |
| | | A watch had few transmissions in its timeout | As many as a call, unless overloaded | 0.094% |
| A rolling restart on that network | 0.16% | The same, and a watch stopped asking a silent holder before it had noticed the loss | It stops only while round trips are under 20 ms | 0.043%, and 0.052% above |

Not pacing lookups at all raised the second to 4.5%. Two later scenarios at 10% loss still miss. With a constant 49 ms each way it is
0.63% (3.6% before): a call that must locate its holder has time for only two retransmissions in 500 ms. When both replicas of
40,000 volumes ask at once it is 0.61% (1.24%), nearly all from watches that wait over 1 s.

## Changes to the design's rules

- **R4, a new counter for every attempt.** An unanswered prepare is repeated with its counter. That ballot was never
  proposed, so no release or acceptance can apply to it.
- **R6, a proposer that gives up releases.** A repeated propose sends no release for the preempted ballot. The release of
  the higher one covers it.
- **R7, `D = 1 s + 3 rtt`.** A lease below 2 s starts with half its duration, and a renewal may precede the grant.
- **`rtt` includes late replies.** It still does, unless a later request has been answered.

## Considered and not built

- **A first grant of 0.7 s** would keep P5 when the successor dies within a round trip of its propose. A successor that
  dies one round trip later freezes the volume for 4.5 s anyway, and every starved process would lose its term sooner.
- **Letting a holder evict a rival's record.** If a ballot could win only within a fixed time, a server that still holds
  after that time would know that the ballot is dead, and could release it. That removes the last way to lose a young
  term. But P1 would then depend on a bound that released versions do not keep, and the bound must exceed a slow round
  trip while staying below half of a 0.5 s lease.
- **Capping the stretch of retransmissions** against replayed samples. No trace failed without it once overtaken replies
  were ignored.

## Dead standbys

A relayed standby sends its holder nothing, so the holder cannot notice its crash.

| Option | Result |
| --- | --- |
| A heartbeat per pair | Not built. There are about 900,000 pairs; once a minute is still 30,000 datagrams a second, and a minute late. |
| The relay lists subscribers that have gone | Not built. It is several rounds late, and forgets them when it restarts. |
| Ask when it matters (chosen) | One more round trip per `Transfer` or drain. It also finds a standby that died a moment ago, or whose withdrawal was lost. |

A plain release does not ask, because it must not wait. It puts a standby last if that server has stopped answering
anything else; otherwise a dead one costs a turn. A silent standby stays registered: it may only be cut off from the holder,
and the acceptors must still notify it.

## The checker

| Exception | Before | Now |
| --- | --- | --- |
| A lost first grant near a faulty rival or member | Excused | A violation |
| A handover behind an interrupted candidate | No limit but P4 | The rival's first grant plus 1 s |
| A paused candidate, or one that is cut off within the second | Counted as one that keeps proposing | Not so |
| An undelivered release | The 5 s start at its deadline; not counted | Also when the releaser can deliver it; counted |
| An acceptor that C4 holds back | Until it has caught up; not counted | At most 3.5 s after a failed exchange; counted |

## A million fresh schedules after the work on narrow links

At `1891647`, 14 of the million from seed 70000000 failed P4, P5 or P7. Ten had two causes:

- The pause for overflowing queues outlasted its fault. Its average fell by a twentieth per reply, and a paused standby gets
  few replies. It now ends once three acceptors answer without a queue, and lasts 600 ms instead of up to 3 s. With all hosts at 5, 2.5 and
  1 Mbit/s during a takeover, the shorter pause took late grants from 0, 3,488 and 17,490 to 0, 4,486 and 17,689, and lost leases
  at 1 Mbit/s from 1,448 to 736.
- A renewal whose missing members were all in their restart wait asked nobody, and so missed the map in which its voters were a majority.

Four late handovers remain. The first three fail on `e64e665` too.

| Seed | What happens |
| --- | --- |
| 70360686 | Two servers release within 14 ms, neither knowing of the other. Both yield, and the later one's faster clock ends its yield first. |
| 70447251 | A holder releases 0.9 s after its grant. The standbys have not registered, and the one acceptor that knows them sends notices in vain. |
| 70570058 | A second release after 60 ms, during a partition; not traced further. |
| 70769237 | Three standbys contend in a changing cell with a member that delays by up to 12 s; not traced further. |

The million from seed 0, which had passed at `f8e23e3` after three fixes made for it, has 4 failures on `eac10a4`. In seed 219319 a rival's prepare
preempts a propose, and two members on a dead link make the cell look too slow for the immediate repeat. Using the majority's round trip there is the likely fix.

## Quick successions and slow minorities

At four failures per million, a failure cost 3,000 core-seconds to find. A patched generator (4 to 10 steps, 3 to 12 volumes, more candidates,
and 0.8 or 4 handovers a second in 80% of the schedules) found 13 in 120,000, at a tenth of that cost. Those that were traced had the causes of the
eight known seeds, and one more.

| Cause | Seeds | Change |
| --- | --- | --- |
| A partitioned releaser reaches only its successor, which releases again before the other standbys have noticed. | 70447251, 70570058 | A `standbys` entry follows each notice, and the successor notifies them too. A header bit keeps it from older servers. |
| A retransmitted old release replaced the acceptors' notices of a later one. | Patched generator only | The acceptor only acknowledges it. |
| Two releasers yield to each other, and no acceptor knows of either. | 70360686 | Another owner's fresh tombstone makes a release contended, and an uncontended yield is 100 ms shorter. |
| A minority with seconds of delay made a handover's phases 1.5 s long, and ruled out the repeated propose. | 219319, 70769237 | A handover uses the majority's round trip. |
| Two members were left out as congested after their fault had ended, and the third one had become slow. | 955196 | A handover's retransmissions go to all. |
| Replayed replies from two acceptors that could not receive took all four direct map fetches for 5 s. | 669905 | One fetch per acceptor, and 16 in all. |

Seed 172521, a split vote after an expiry on an 8 kbit/s link, passes too, but no change was aimed at it.

Failing schedules of 12,000 from the patched generator, with 10% loss and 39 ms on every link. Counts within about 6 of each other are noise.

| Variant | Failures | Result |
| --- | --- | --- |
| Before (20 of 2,500) | about 96 | |
| The changes above | 42 | Kept |
| and every contended propose leads by 256 | 38 | No: it also inflates every token |
| and a rejected candidate waits for a rival whose acceptance it saw | 52 | No |
| or a random counter step after any tombstone | 43 | No |
| or of two split proposes, only the lower gives up | 31; with the next row's rule 21 against 20 | No |
| A new tombstone makes the attempt urgent, without the lead | 20 | Kept: a standby that finds a release by polling had retransmitted slowly |
| and urgent retransmissions every 25 ms instead of 50 | 6; alone 41 against 38 | Kept |

The independent check found four ways to lose the rank order; `test/protocol/rank_test.go` has their traces. One was worse than a wrong order: after
one unanswered probe, a sole standby stayed marked as silent for the rest of the term, so `volease drain` kept that lease.

## The million from seed 0

The patched generator became `random --dense`. Each commit had a whole run of the million, and the first three led to fixes, so that range is not fresh.

| Code | Failures | Cause and change |
| --- | --- | --- |
| `ab45c4b` | 2 | 904225: a predecessor's delayed release now restores the full yield. 706079 (P7 with a 0.5 s lease) passed after `2984b99`, and was not traced. |
| `f2d0f1a` | 1 | 19537: one slow member's replies suppressed all retransmissions. That now applies only in a burst. |
| `0d5bd1f` | 8 | Seven followed `abandon`, whose release at the deadline had hidden that later standbys postponed their poll. 914372: late answers from starved CPUs counted as overload for seconds, which now needs heavy loss too. Probing every 300 or 500 ms did not help. |
| `34c9e21`, `db67e1d`, `d4f5913` | 0 | |

Five of 300,000 dense schedules failed. Three are fixed: a renewal before the grant was repeated without limit (100042978), a replayed prepare ended an acceptor's
notices (100062226), and a release that its successor's had overtaken got no notice (101100222). In 101024180 a cut-off holder's records outlast its term, and
in 101072238 the standby reaches a majority of a joint cell's next members only.

Tolerating a sixteenth of the round trip, instead of 1 ms, before a path counts as longer gained nothing: 12 against 13 failures of 24,000 at 10% loss and 39 ms.

## Jitter and contention

The [independent check](../checks/independent-check.md) found a scenario that the generator rarely draws: two crashes while four candidates acquire 400 volumes, after the
delay has become 10 to 30 ms. The pacer's base stays at the old round trip, because it follows only a steady one. So proposes left for different members
100 ms apart, and paced losers asked for 3.5 s while unpaced winners had 1.1 s. Late handovers and lost leases in its 600 runs:

| Change | Result | |
| --- | --- | --- |
| None | 87, 17 | |
| F: no long first grant below an interval of 240 ms | 46, 53 | Kept, except in a mass takeover, where it raised the lag p99 of `rate-14000` from 666 to 847 ms |
| F, and N: without a notice, an attempt asks the slower members too | 76, 16 | Kept |
| F, and S: such a win is renewed before it is granted | 40, 3 | Kept |
| F, N and S | 14, 7 | |
| No pacing below a round trip of 65 ms | 9, 25 | Kept, but only without another sign of a queue: `small-all-1M-short` lost leases otherwise |
| F, and no bulk acquisition while paced | 45, 124 | No |
| F, and short terms grow at once | 48, 53 | No |
| The base follows the round trips outside a burst | 85, 17 | No |

On seeds 201 to 400 (1,200 runs), `35751a5` has 22 and 62, the code before these changes 155 and 45, and `db67e1d` 19 and 9. So the scenario still fails
in about one run of 50.

That commit took up to 80 ms for jitter, and the next check used 25 to 50 ms of delay. The bound is now the 100 ms of "can talk" (`d4f5913`). Late handovers in 300 runs
of that scenario, with one change at a time:

| Change | Result | |
| --- | --- | --- |
| None | 492 | |
| 100 ms instead of 80 | 83 | Kept |
| A notice without a position resets a stale one to 1 | 254 | No: with the previous row it gains nothing (71 against 72 in 400 other runs) |
| Turns of at most 900 ms less seven round trips | 449 | No |
| No renewal before a grant that is already late | 468 | No |
| Acceptors do not thin their notices | 562 | No |

Of those 400 other runs, 67 still have a late handover and 4 a late grant; `35751a5` has 219 and 11. Later standbys preempt each other, and one with the last turn
has only 0.5 s for four round trips. That is not fixed.
