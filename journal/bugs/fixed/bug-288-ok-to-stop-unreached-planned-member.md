# Bug 288: `ok-to-stop` counted a planned member that a holder did not reach

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** a6 replaced a1, and the holder had no UDP path to a6. During the probe version, `ok-to-stop a2 a3` approved. The joint version followed, and the restart expired 50 of 50 leases.
- **Cause:** The fix of bug 267 counted planned members, but the survey compared the holders only with the censuses of the quorum's members.
- **Fix:** A planned member counts for a holder only if it hears that holder, and the holder gets the replies of its renewal port. It needs no records, because it gets none before the joint version.
- **Test:** `internal/node/control`: `TestStopCountsOnlyPlannedMembersThatHearHolder`; `internal/membership/reconfig`: `TestCensusOfPlannedMemberShowsDroppedRenewalReplies`.
  `TestStopOfPlannedMajorityIsRefused` expected an approval that relied on an unreached planned member. It now expects a refusal there, and its two former results after the firewall rule is removed.
- **Cost:** Until a holder has fetched the probe version, `ok-to-stop` does not count the joining members for it, and `status` names it beside them.
- **Today:** There is no probe version. `TestJoiningMemberCountsOnlyIfHolderRenewsWithIt` and `TestStopOfNewMajorityIsRefused` cover a joining member that a holder does not reach.
