# Bug 1082: each round restarted the wait of a term that could not resume

- **Found by:** `volease-bench random --failover --transitions`, once the checker counted suspended time against P4 and P7.
- **How it showed:** After a partition, a term needed a hung member to resume. It stayed suspended until its deadline, 5.1 s later, and its records kept the standby from winning.
- **Cause:** Such a term ends 500 ms and two round trips after a majority has answered its round (F7). A new round discarded those answers. On a long path, early renewals followed each other faster than that.
- **Fix:** A group keeps the first answers of a suspension until another member answers.
- **Test:** `TestNewRoundsDoNotProlongSuspension`. The reduced schedule failed with 9 of 12 seeds before, and with 1 after.
- **Cost:** 16 bytes per group.
