# Bug 129: leases above 25 s never reached their duration

- **Found by:** an independent tester (a model).
- **How it showed:** 60 s leases expired 18 s into a partition. It was never released.
- **Cause:** A step waited longer than the next tick, and a tick gains only 0.5 s, less 2% of the term.
- **Fix:** After its first step, a lease above 12.5 s steps four times per interval until it is full. Steps that were only just close enough took 45 s to fill a 40 s lease.
- **Tests:** `TestLongLeaseReachesItsDuration`.
- **Cost:** Above 25 s, steps continue between the ticks: by arithmetic, one per interval at 60 s. At 85 s there are three, and a term reaches about 81 s.
