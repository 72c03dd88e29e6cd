# Bug 333: `status` says `ok` while a crashed server's records expire at different times

- **Found by:** a developer (a model), from a report that `status` had omitted a crashed server in 3 of 45 runs. Whether those runs had this cause is unknown.
- **How it showed:** A server never reached one of five members, and two others missed its last renewal. After its crash, `status` omitted it and reported `ok` for 0.7 to 2 s, in 4 of 4 runs.
- **Cause:** Two members counted the leases as overdue and two as vacant, so neither count had a majority. A check also disputed the two entries, although the live records could not be a majority.
- **Fix:** Leases that are overdue or vacant at a majority count as overdue until they are vacant at one. A check keeps an entry if the live records cannot be a majority, and their expiry would complete one.
- **Real processes:** `degraded` with the server's row in all samples of 3 runs. In two, the count was too low for 0.2 s or less.
- **Tests:** `internal/node/control`: `TestFleetCountsPartlyExpiredLeasesAsOverdue`. `test/protocol`: `TestExpiryCountsWhileOnlyMinorityHasLiveRecord`.
- **Cost,** by reasoning: Counts have no keys, so a member's false vacancy can make two other members' overdue records count until those expire. The alert rules are unchanged.
