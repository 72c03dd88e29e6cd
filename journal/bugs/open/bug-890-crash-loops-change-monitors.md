# Bug 890: three or more crash loops still switch fast failover off

- **Found by:** an independent tester (a model), as a variant of [bug 722](../fixed/bug-722-crash-loops-disable-failover.md).
- **How it showed:** Four daemons in four racks each crashed three times a second, with constant names. The takeover from a healthy server then
  took 7.1 to 9.6 s instead of 0.4 s, in 6 of 6 runs. With three daemons, it was slow in 1 of 3 runs.
- **Cause:** A process selects its monitor by its incarnation, so its replacement usually registers with another one. A monitor discounts a dead
  process only when a later one with its name has registered there, and so counts one overdue owner per crash loop.
- **Test:** `TestCrashLoopsThatChangeMonitorsDelayNoFailover`.
- **Why it stays:** No fix has been tried. Selecting the monitor by the server's name would keep a crash loop at one monitor. It would also put
  all processes that share a name there, which needs the overload measurements of [bug 721](bug-721-unreported-owner-stays-suspended.md).
