# Bug 1084: a server that fails together with its monitor has plain failover

- **Found by:** a review of the design's limits against the promised 600 ms.
- **How it shows:** The volumes move after 7 to 10 s. That includes a server that fails less than about 3 s after its monitor.
- **Cause:** Only the monitor knows when the liveness lease has ended (F3). The members cannot tell its death from a partition in which it still answers the owner.
- **Why it stays:** An owner would need liveness leases at several monitors, and the members the reports of all that it relies on. That multiplies the beacons, which are most of the steady CPU time. It was not built.
- **Test:** `TestFailoverAfterCrashOfHolderAndMonitor`, which is expected to fail, within the lease duration.
