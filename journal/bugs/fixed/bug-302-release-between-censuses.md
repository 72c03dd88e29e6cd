# Bug 302: `status` reported degraded cells when a release fell between the members' censuses

- **Found by:** an independent tester (a model), on real processes. The fix of bug 297 extended it to processes with one name.
- **How it showed:** With 40 loops of `volease run` and no fault, 16 of 619 samples of `status` said "degraded" and "check the firewalls". `ok-to-stop` refused in 7 of 300 calls.
- **Cause:** The censuses are not simultaneous. A process that released between them had records at a majority and none at the other members.
- **Fix:** If the censuses show a failed path, the survey requests them again, and the path counts only if both rounds show it. If a second request fails, that member's first census stands.
  A release that is in transit during both rounds can still cause a false report.
- **Test:** `internal/node/control`: `TestFailedPathNeedsConfirmationBySecondCensus`.
- **Cost:** A survey requests every census twice while a path has failed or leases are overdue (reasoned).
