# Bug 59: a new term was lost in its first grant

- **Found by:** a review of the release `27295ca` (a model); it was a known limit.
- **How it showed:** A stall of 1 s after a grant ended the term, and so did the failure of one member after a split vote.
- **Cause:** Every first grant was about 1 s, so that a candidate that fails blocks the others only briefly. In the second engine only a contested one is,
  but its first renewal still waited for 250 to 500 ms.
- **Fix:** Outside a mass change, a contested term is renewed at its grant (S7). One round trip later it has more than 4 s left.
- **Tests:** `TestNewTermSurvivesStall`, `TestContestedTermSurvivesSplitVote`.
  On real processes, a pause of 2 s that began 100 ms after nine handovers ended 6 terms before, and none after.
- **Cost:** Such a renewal shares no datagram with others. A contested holder that crashes right after its grant blocks the volume for 4.5 s instead of 1 s.

## Large servers

In one of six CI runs, the standby of `TestFullAgentRestarts/SIGKILL_with_a_standby` lost 2,009 of 200,000 new terms. The restarted agent is a further candidate, so every first grant was 1 s.
A trace showed where that second goes. While the acceptors expire the records, they answer in 20 to 140 ms. The first cohorts then still have undecided attempts at their first step, so their terms
move (R7), and the requests for that wait behind the proposes. Unless it was paused, the agent's loop was never more than 100 ms late, so garbage collection and locks were not the cause.

A server with more than 8,192 claims now asks for the long first grant (`TestContestedTermsOfLargeServerSurviveStallInTakeover`). Each value is the least time that any of the standby's terms
had left in one run of that case. Acceptors, agents and client shared 4 or 8 CPUs of a busy host.

| Version | Least time left | With one pause of the standby during its takeover |
| --- | --- | --- |
| Before | 157, 464, 469 ms | 500 ms ended at least 925 terms, and 800 ms at least 4,388. |
| The long first grant while `Channel.IsLoaded` | 678, 716 ms | Not run |
| **The long first grant above 8,192 claims** | 1,676, 2,052, 2,129, 2,511, 2,527 ms | 800 ms and 2 s ended none. |

`IsLoaded` begins with the first large datagram, so the 68 terms in that one stayed short. It also applies from 16 volumes on, and the checker's limit for a handover behind a crashed candidate presumes the short grant.
The threshold is a judgement: at 8 us each, 8,192 acquisitions take about 70 ms, and the audit's largest servers stay below it.

**Cost:** A large server that crashes while it proposes blocks a contested volume for 3.5 s instead of 1 s, as it does an uncontested one. The checker reports such a handover as late.

## Mass changes and several cells

A tester found that 50 contested terms, or steady handovers, prevented the renewal at the grant: a stall of 2 s ended 143 to 200 of 200 terms on real processes. It now ends none.
A contested group closes at its first grant, and is renewed when its last attempt wins (`TestContestedTermsSurviveStallAfterMassHandover`).
The early renewals of one cell also postponed those of the others until 2 s were left (`TestNewTermsInSeveralCellsSoonSurviveLongStall`).
Both cost datagrams that were shared before. See [the decision](../../decisions/renewals-before-acquisitions.md).

## Still open: the first round trip

`TestContestedTermSurvivesStallInItsFirstRoundTrip` marks it. Reporting the grant only after that renewal would close the gap. But a candidate that then
crashes unreported would block the volume for 4.5 s, which is [bug 60](bug-60-late-handovers.md) made worse. A term also waits for the other attempts of its cohort, for at most 500 ms (R7).

Five tests of the Go API, and the runbooks' load, still use a tenth of their volumes under `-short`, which runs with the race detector. At full load on two cores that other work shared, the five passed twice,
and later `TestSlowConsumerGetsEveryVolumeInEachCall` got "unknown" for most volumes. All of them also run at full load without the race detector. The runbooks were not tried.

With 200 to 240 ms each way and 10% loss, a takeover of 8,000 leases lost 25 new terms (`BenchmarkImpairedLinks/small-slow-takeover`, seed 77). A server with a
backlog sends a member one step per loss timeout, so a first grant has room for only two. That was traced, and not measured again after the changes above.

A design review (a model) tried the long first grant for every term. The marked test passed, but `TestDeafHolderAndDeadProposerDelayTakeoverAtMostFiveSeconds` took 6.9 s, which breaks P4.
No duration meets both promises: the members get the same datagrams from a proposer that has crashed and from a new holder that stalls. P5 needs the first one's record to end
within about 650 ms, and the test needs the second one's to last 2 s.
