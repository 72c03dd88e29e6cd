# Bug 300: a standby that repeated `Acquire` with a short timeout starved the other candidates

- **Found by:** an independent tester (a model).
- **How it showed:** A standby reached only a minority, and repeated `Acquire` every 300 ms. A healthy standby with a worse rank
  needed 24 s or more, and `TryAcquire` got no grant in 40 s. After a restart of the cell, a stale copy that retried in that way
  delayed a sole copy with one failed attempt by 15 to 30 s. That breaks P4, P5 and P9.
- **Cause:** Each new claim had its precedence afresh. As the first waiter it restarted the second waiter's 400 ms, and the 400 ms
  in which tries are refused. It was also undemoted, so it always preceded a demoted sole copy.
- **Fix:** A new first waiter still revokes promises, but restarts no delay (S4). A record that stays free is reserved against tries
  once in 3 s, also if it has no waiter in between (S8). The stale copy's attempts occupy the record, so they need a third rule:
  a sole copy's demotion ends with the next attempt of another server (S3).
- **Test:** The four tests in `test/protocol/starvation_test.go`. On real processes the standby wins 0.42 s after a release, the last
  holder's try after 1.2 s, and the sole copy within 1 s.
- **Cost:** By reasoning: 8 bytes per vacancy, and a free record whose waiters have left keeps its vacancy for up to 3 s. A first waiter
  that arrives after the second one's turn competes with it, as a try may with a waiter. A sole copy that keeps failing gets
  every second attempt.
