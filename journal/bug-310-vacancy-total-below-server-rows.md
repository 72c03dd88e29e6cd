# Bug 310: `status` undercounts vacancies that different majorities have logged (open)

- **Found by:** an independent tester (a model), in the fix of [bug 262](bug-262-competing-standbys-hide-vacancies.md).
- **How it showed:** Two servers held 10 volumes each on different majorities of five members, and crashed. The total was 13 or 14 for 25 s.
  With the common member down, it was 15 for all 55 s, while the servers' rows showed 10 each.
- **Cause:** `countVacancies` takes an order statistic of the members' sums per cell, which caps disjoint sets of verified entries.
- **Fix:** None has been tried. The sum of the servers' verified counts is a candidate for a lower bound of the total. It can count a volume twice after competing attempts while a member is down.
- **Test:** `internal/control`: `TestFleetAddsVacanciesOfDifferentMajorities` is marked as expected to fail.
