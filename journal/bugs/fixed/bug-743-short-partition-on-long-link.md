# Bug 743: a partition of 290 ms ended terms at a round trip of 80 ms

- **Found by:** an independent tester (a model).
- **How it showed:** In 8 of 40 trials, depending on the phase of the beacons.
- **Cause:** The first isolated beacon only shortened the monitor's timer, so less than a round trip could remain for the beacon that ends the isolation.
- **Fix:** That beacon sets the timer to `IsolationReportDelay`, which is now 110 ms, above the promised round trip of 100 ms.
- **Test:** `TestShortPartitionOnLongLinkEndsNoTerm`, at 80 and 100 ms.
- **Cost:** A host that only transmits fails over 10 ms later.
