# Bug 261: a restart before the first check loses the vacancies of a bare majority

- **Found by:** a developer (a model). [Bug 207](../fixed/bug-207-status-counts-minority-expirations.md) had predicted it.
- **How it showed:** Ten agents were each killed right after 1,000 grants of 3 s leases, and a rolling restart followed. `status` said `degraded`, but ended with 9,900 to 9,992 of 10,000.
  That happened in 3 of 4 runs with the restart 3.2 s after the last kill, 1 of 6 with 6 s, and 0 of 3 with 30 s. It occurs with and without the repair of [bug 225](../fixed/bug-225-missed-terms-lower-counts.md).
  An independent tester (a model) stopped one of three such members after the check and before the repair: `status` counted 0 of 10 while it was down.
- **Cause:** Only three of five members had such a term, and one restarted before a check had confirmed the entry. The other two see a tie, hide the entry, and drop it once the restarted member lacks it too.
  The logs are the same as after two members have missed a deliberate release. `status` also took the third highest count when only four members answered.
- **Fix:** A silent member counts towards an entry's majority if the answering members rule out a release.
  - An acceptor keeps the highest released counter for each 16-bit prefix of a key. It answers `EvidenceUnseen` for a higher token of a volume that is neither held nor vacant.
  - A tie with only such members keeps the entry, because a release reaches a majority. The restarted member then copies it.
  - The census reports these entries and the confirmed ones as verified. For those, `status` counts the members without a census towards the majority.
- **Real processes,** one run each: with a stop 12 s after the crash, 0 of 10 before and 10 after, in all 114 samples. With a stop before the expiry, 0 and finally `ok` before, and 10 from about 2 s after the expiry.
  The rolling restart after 3.2 s, in three concurrent pairs of runs, ended with 9,953, 10,000 and 9,954 before, and always 10,000 after.
- **Tests:** `test/protocol`: `TestVacancyOfBareMajoritySurvivesRestartBeforeFirstCheck` and `census_silent_member_test.go`. `internal/node/control`: `TestFleetCountsVerifiedVacanciesPerCell`.
- **Cost,** by reasoning: 512 KiB per acceptor, and one array update per release. While a member of five is down, `status` can count too many:
  a crashed server's attempt that two members accepted, or a confirmed vacancy whose end two members missed.
- **Still open:**
  - The release of a later ballot with the same prefix, including a withdrawn prepare, makes the tie ambiguous again. That is likely during mass releases.
    After a copy, so do more than 16 such releases with any prefix ([bug 309](../fixed/bug-309-restart-creates-false-vacancies.md)).
    `TestVacancyOfBareMajoritySurvivesReleaseWithSamePrefix` is marked as expected to fail. Exact keys would need memory for every release.
  - The alert rules take the third highest count of the members that are up. The metrics have no verified counts.

**Fix:** The expiry log is deleted. Acceptors keep no history of leases, so there is none to copy, compare or lose. The [inventory](../../decisions/inventory.md) replaces it, and `TestTermsOfBareMajorityAreListedAfterItsRestart` covers this fault.
