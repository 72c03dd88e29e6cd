# Bug 310: `status` undercounts vacancies that different majorities have logged

- **Found by:** an independent tester (a model), in the fix of [bug 262](bug-262-competing-standbys-hide-vacancies.md).
- **How it showed:** Two servers held 10 volumes each on different majorities of five members, and crashed. The total was 13 or 14 for 25 s.
  With the common member down, it was 15 for all 55 s, while the servers' rows showed 10 each.
- **Cause:** `countVacancies` takes an order statistic of the members' sums per cell, which caps disjoint sets of verified entries.
- **Fix:** The total follows the sum of the servers' rows as far as the censuses prove that the volumes differ.
  - One member counts a volume once, so the highest verified count is a lower bound.
  - A census has a digest of each server's vacant keys. Majorities intersect, so the sets on which a majority agrees are disjoint.
  - A check marks a vacancy as tied if it finds it at one member less than a majority. The sum of the tied counts, divided by that number of members, is the number of those volumes.
- **Rejected:** The plain sum of the rows counts a volume twice after competing attempts. Lists of keys grow with the outage.
- **Tests:** `internal/node/control`: `fleet_vacancies_test.go`. `test/protocol`: `TestOnlyVacancyWithoutAnsweringMajorityIsTied`.
- **Cost,** by reasoning: about 40 bytes in a census for each server and cell with vacancies.
- **Limit:** The proofs need a check, so the total can be too low for 2 to 6 s after an expiry or a member's stop.
- **Real processes:** After that delay, the total was 20 in two runs each with and without the common member. With competing standbys at 10% loss, it was exact in both of two runs.
