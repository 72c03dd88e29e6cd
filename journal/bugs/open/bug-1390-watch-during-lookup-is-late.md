# Bug 1390: a watch that starts during a lookup is late for its first 3 s

- **Found by:** an independent tester (a model), in a recorded history without a fault. `d0ca6e42` has it too.
- **How it shows:** A client calls `Watch` while its lookup of the same volume is in flight. In 4 of 4 runs, 24 of 3,180 reports of a new holder took over 1 s, and none of 3,996 without the lookup.
  In the testbed, a watch that starts between the lookup's two round trips is up to 1.5 s late.
- **Cause, by reading:** The watch joins the call's query, whose locate had no `FlagWait`. `standingWaits.add` assumes that wait, and registers only after a renewal interval.
- **Fix:** None was tried. A first confirmation whose query has sent no wait could register at once. That adds datagrams to a takeover, so it needs a measurement.
- **Test:** `TestWatchThatStartsDuringLookupIsPrompt`, which is expected to fail.
