# Bug 105: small groups lost their leases on a narrow link

- **Found by:** an independent tester (a model).
- **How it showed:** On 2 Mbit/s most leases expired without a fault. The second engine had cured the cases with a shortened lease. It merges small groups later, after up to 256 renewals, and still lost leases then.
- **Cause:** All groups that were due on one tick moved at once. A term that moves is not renewed until its own entries arrive, and those queued for longer than the lease.
- **Fix:** Merges take 3 ms of a budget per term, about a quarter of 1 Mbit/s.
- **Tests:** `TestSmallGroupsThatAreDueTogetherKeepTheirLeasesOnNarrowLink`, `TestShortenedLeaseIsRenewedAtAllMembersOnNarrowLink`.
- **Cost:** 20,000 terms take a minute to merge. Until then heartbeats are larger.
