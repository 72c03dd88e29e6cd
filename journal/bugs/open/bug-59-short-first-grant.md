# Bug 59: a new term was lost in its first grant

- **Found by:** a review of the release `27295ca` (a model); it was a known limit.
- **How it showed:** A stall of 1 s after a grant ended the term, and so did the failure of one member after a split vote.
- **Cause:** Every first grant was about 1 s, so that a candidate that fails blocks the others only briefly. In the second engine only a contested one is,
  but its first renewal still waited for 250 to 500 ms.
- **Fix:** Outside a mass change, a contested term is renewed at its grant (S7). One round trip later it has more than 4 s left.
- **Tests:** `TestNewTermSurvivesStall`, `TestContestedTermSurvivesSplitVote`.
  On real processes, a pause of 2 s that began 100 ms after nine handovers ended 6 terms before, and none after.
- **Cost:** Such a renewal shares no datagram with others. A contested holder that crashes right after its grant blocks the volume for 4.5 s instead of 1 s.

## Still open: the first round trip, and mass changes

`TestContestedTermSurvivesStallInItsFirstRoundTrip` marks it. Reporting the grant only after that renewal would close the gap. But a candidate that then
crashes unreported would block the volume for 4.5 s, which is [bug 60](bug-60-late-handovers.md) made worse. In a mass change a renewal at the grant would
move every term out of its cohort, whose other attempts are undecided (R7).

Five tests of the Go API, and the runbooks' load, still use a tenth of their volumes under `-short`, which runs with the race detector. At full load on two cores that other work shared, the five passed twice,
and later `TestSlowConsumerGetsEveryVolumeInEachCall` got "unknown" for most volumes. All of them also run at full load without the race detector. The runbooks were not tried.

With 200 to 240 ms each way and 10% loss, a takeover of 8,000 leases lost 25 new terms (`BenchmarkImpairedLinks/small-slow-takeover`, seed 77). A server with a
backlog sends a member one step per loss timeout, so a first grant has room for only two. That was traced, and no change was tried.
