# Bug 586: `explain` listed the current copy as stale

- **Found by:** `TestExplainNamesStaleCopy`, which failed in 7 of 96 runs on busy CPUs.
- **Symptom:** After the failure of a holder that had just published a generation, `explain` named that holder among the stale copies.
  An operator could have resynchronized the only current copy from an outdated one.
- **Cause:** Renewals have their own socket and take precedence. A member could handle the renewal with the new generation before the prepare or propose of the same term,
  which it then refused and recorded. The refusal itself is harmless.
- **Fix:** A member records no refusal of a ballot that it has already accepted or released.
- **Test:** `TestDelayedRequestsDoNotListHolderAsStale`.
- **Cost:** One lookup of the record per refusal.
