# Bug 573: a group's renewal overtook the release of an expired term

- **Found by:** a developer (a model), in the simulated `flapping-rack-fail-back` with [pushes to watches](../../decisions/pushes-to-watches.md).
- **How it showed:** 38 terms expired, and a step renewed their group before their releases had left. A partition followed, so their records outlived them by 6.4 s, and the grants were late (R7, P4).
  In a trace that drops the release during a continuous mass change, the record outlived its term by 18 s.
- **Cause:** An expired term left its group, and so no longer limited the group's renewals, which have a higher priority than releases. The other terms moved away only if the members were silent, or the server had no mass change.
- **Fix:** The expiry of a term retires its group, whose other terms move before their next renewal.
- **Test:** `TestGroupRenewalDoesNotOvertakeReleaseOfExpiredTerm` in `test/protocol`, and a mutant.
- **Cost:** One entry per member for each other term of that group, which has at most 1,024.
- **Still open:** released and abandoned terms, as [bug 574](../open/bug-574-renewal-overtakes-queued-release.md).
