# Bug 952: a short stall once per second delayed a server's watches without end

- **Found by:** an independent tester (a model), before the release.
- **How it showed:** A server with one lease and 2,000 watches paused for 250 ms, and then for 100 ms every second. It reported 1,655 new holders more than 1 s late, the last after 6.1 s.
- **Cause:** Each stall of 50 ms within a renewal interval of an overload prolonged it, and watches yield for up to 1 s after each.
- **Fix:** A short stall prolongs an overload only within four times its own duration ([the options](../../decisions/load-shedding.md)). The longest delay is then 0.1 s.
- **Test:** `TestOnlyFrequentShortStallsProlongYielding`.
- **Cost:** A starved server whose stalls become rare needs another stall of 200 ms before it yields again. Watches still yield for about 1 s after each such stall.
