# Bug 889: one start hid the mass silence of processes that share a name

- **Found by:** a developer, with the script of a tester (a model). The fix of [bug 722](bug-722-crash-loops-disable-failover.md) caused it. No
  release has it.
- **How it showed:** Forty processes with one name paused for 0.8 s while a further one started. 70 to 130 of 400 terms ended, and none if the
  new process had another name.
- **Cause:** The start marked every silent process of its name as replaced, so that monitor saw no mass silence (F9) and reported them all.
- **Fix:** A start replaces only the process that has been silent longest (`server.markPredecessor`).
- **Test:** `TestStartAmidMassSilenceReplacesOnlyOneProcess`.
- **Cost:** The registration of a known name scans the monitor's owners once.
- **Limits:** On a loaded machine the script still ended 40 to 60 terms in 6 of 13 runs, and with release `d0ca6e42` 40 to 50 in 5 of 12. That was
  not traced. It fits a monitor with so few owners that F9 sees no common cause.
