# Bug 940: a channel sends probes to a silent peer without end

- **Found by:** `volease-bench random --failover --first-seed 9410906 --count 1`, which grew to 119 GB until the kernel ended it.
- **How it showed:** A lookup client sent its silent relay the same poll and fetch without end, within one call of `Channel.Advance`.
- **Cause:** An urgent handle replaces the outstanding probe, whose handles are then pending again. If the urgent handles did not fit one probe, some were
  pending after each. `d0ca6e42` has the same code.
- **Fix:** `Channel.sendProbe` replaces no probe of the same instant.
- **Test:** `TestUrgentBacklogSendsOneProbe`, and that schedule passes.
- **Cost:** None.
