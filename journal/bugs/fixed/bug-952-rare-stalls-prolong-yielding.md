# Bug 952: a short stall once per second delays a server's watches without end

- **Found by:** an independent tester (a model), as a regression of the fix of bug 720.
- **How it showed:** A server with one lease and 2,000 watches paused for 250 ms, and then for 100 ms every second. It reported 1,655 new holders more than 1 s late, the last after 6.1 s.
- **Cause:** Each stall of 50 ms within a renewal interval of an overload prolonged it, and watches yield for up to 1 s after each.
- **Tried:** In `d05e4244`, a short stall prolonged an overload only within four times its own duration. The longest delay was then 0.1 s. It was withdrawn,
  because starved servers then lost leases ([the runs](../../decisions/load-shedding.md#which-short-stalls-prolong-an-overload)).
- **Fix:** Rare stalls prolong the overload as before, but then only the repeated questions to known holders yield, which are the load that a stall causes.
  The search for a new holder yields only after a lease backlog, or a long or frequent stall. The first reproduction then had 0 late reports instead of 1,838, and 0 unknown instead of 1,363.
- **Tests:** `TestOnlyFrequentShortStallsProlongYielding` and `TestRareStallsDelayQuestionsToKnownHolders`.
- **Cost:** In that state, those searches share the queues of the lookup calls.
- **Starved servers:** One pair of runs with about 50% steal time lost 1,348 leases with this fix and none before it. In [eight further pairs](../../decisions/load-shedding.md#after-the-fixes-of-bugs-952-and-1062),
  each build lost leases only in its two runs with the most steal time.
