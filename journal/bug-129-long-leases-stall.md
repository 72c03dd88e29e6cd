# Bug 129: leases above 25 s never reached their duration

- **Found by:** an independent tester (a model).
- **How it showed:** 60 s leases expired 18 s into a partition. It was never released.
- **Cause:** A step waited longer than the next tick, and a tick gains only 0.5 s, less 2% of the term.
- **Fix:** Steps of a long lease follow closely enough to outgrow the drift margin.
- **Tests:** `TestLongLeaseReachesItsDuration`.
- **Cost:** Above 25 s, steps continue between the ticks: by arithmetic, about two per interval at 60 s and six at 85 s.
