# Bug 127: a change of a cell with a dead member lost healthy leases

- **Found by:** an independent tester (a model).
- **How it showed:** With one dead acceptor and 100 releases per second, `map apply` or a restart lost thousands of leases. It was never released.
- **Cause:** The dead member kept each release pending for 20 s. A change made the healthy members acknowledge it again, without more time. Its timeout then ended their sessions, which dropped the groups and was the next such change.
- **Fix:** Members get `SessionTimeout` for each repeated acknowledgement.
- **Tests:** `TestChangeOfCellWithDeadMemberEndsNoHealthySession`.
- **Cost:** Such releases are kept up to 10 s longer after each change.
