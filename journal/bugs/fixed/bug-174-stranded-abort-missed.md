# Bug 174: the abort for stranded holders came late or never

- **Found by:** an independent tester (a model), while trying to break the fixes of bugs 157 and 158.
- **How it showed:** Servers did not reach the new members. If an old member hung during the check, the abort came after 8.7 s and leases expired. If `key deny` ran
  during the check, `map apply` reported another operator and left 50 of 50 volumes frozen.
- **Cause:** A pass over the acceptors lay between the abort's commit and its push. A commit that lost the compare-and-swap was not repeated.
- **Fix:** The push follows the commit at once, to the incarnations of the last pass. The commit is repeated on the newest version while that has the same unfinished change.
- **Test:** `internal/membership/reconfig`: `TestStrandedAbortSurvivesEventsDuringCheck`.
- **Cost:** None. An acceptor that has restarted since the last pass gets the abort with the next one.

The probe version of [bug 95](bug-95-unusable-new-members.md) has since replaced the check after the joint push. In `internal/membership/reconfig`, this case is now in `TestChangeIsAbortedBeforeStrandedHolderLosesLeases` and `TestConcurrentCommitStopsProbeWithoutLosingLease`.
