# Bug 262: `status` says `ok` while two standbys compete without a grant

- **Found by:** an independent tester (a model), in the fix of [bug 228](bug-228-ungranted-attempts-hide-vacancies.md).
- **How it showed:** With two standbys without proof (G4) and 2% or 10% packet loss, `status` reported `ok` for 5 frozen volumes in 8 to 39 of 60 samples. Wrong counts could outlast the standbys.
- **Cause:** The forwarded release (S6) of an attempt replaced the counted entry with a disputed one. Members also attributed a volume to different servers, and `status` took the majority per server.
- **Fix:** An attempt never interrupts a vacancy, and the total does not depend on the server.
  - The forwarded release of a record without a renewal is logged only if it has `FlagTerm`.
  - An entry that replaces a verified vacancy inherits its agreement. A propose that retracts an entry resumes the previous vacancy.
  - `status` takes the majority of each member's sum per cell. Unverified entries still need a majority for one server, so that the false entries of different members do not add up.
- **Real processes,** one run each with 3 s leases: all 60 samples were exact for 5 volumes at 2% and 10% loss, and for 100 at 2%. Before, 30 of 60 were `ok` at 10%.
- **Tests:** `test/protocol`: `TestCompetingAttemptsUnderLossKeepVacancy` and `TestExpiredAndRepeatedAttemptKeepsVerifiedVacancy`. `internal/node/control`: `TestFleetCountsVerifiedVacanciesPerCell`.
- **Cost:** No datagram changes. The servers' rows need not add up to the total. An attempt that expires at a majority still counts as an expiration.
