# Bug 1080: a failover took 400 ms longer if the first standby failed too

- **Found by:** the audit, once it judged each takeover instead of their median.
- **How it showed:** On real processes, two servers failed together. Of 129 volumes for which both were candidates, 45 took 670 to 950 ms, instead of about 600. All 812 others took under 600 ms.
- **Cause:** Their monitors report them up to a beacon period apart. A member promises the volume to the first standby in between, and the second waits for `SecondWaiterDelay` (S4).
- **Fix:** After an early expiry, a member reviews the order of a record that is still free 120 ms later, and then every 100 ms until the second waiter's turn. A review at each report would have to search the reported server's waiters.
- **Test:** `TestFailoverPassesStandbyThatFailsWithHolder`, in which 5 of 16 seeds failed. `TestFailoverPassesStandbyThatFailsAfterHolder` has 120 ms between the crashes.
  The first fix had only one review, and had dropped that case. An independent tester (a model) found that 3 of its 16 seeds still took 639 to 654 ms. One audit after the fix had at most 563 ms.
  `TestPromisedMedianAppliesToExcusedTakeovers` shows that the audit applies its median of 600 ms to all takeovers if it has judged fewer than 10.
- **Cost:** Up to three more reviews of such a record, if it has a second waiter.
