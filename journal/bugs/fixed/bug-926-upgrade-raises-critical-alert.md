# Bug 926: two short waits raised a critical alert during an upgrade

**Found by** an independent tester, a model.

**Symptom.** With acceptors of `d0ca6e42`, `VoleaseVolumesWithoutPrimary` fired for new volumes that were created 45 s apart and waited 15 s each.

**Cause.** The rule's fallback, added for bug 781, compared two samples and ignored those between them.

**Fix.** Every sample of the last minute must be above 0, which equals the delay of the old rule.

**Test.** `TestAlertRules` has the case.

**Cost.** None. Until the acceptors are upgraded, waits that overlap for 45 s raise the alert, as in `d0ca6e42`.
