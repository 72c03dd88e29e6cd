# Bug 1133: a large inventory delays the alert for a frozen volume (open)

**Found by** an independent tester (a model).

**Symptom.** With 2 million volumes, the count of frozen volumes appeared after 75 to 110 s instead of 45 s.

**Cause.** Checks began every 35 s, so the first one that was 45 s after a finding came after 70 s.

**Partial fix.** While no volume is frozen, a check begins when the oldest finding is 45 s old.

**Still open.** The 45 s start at the first finding, up to 30 s and one check after the holder has stopped, and the count appears one check after their end.
A tester measured 60 to 65 s, and the worst case with checks of 6 s is 89 s.

**Attempt.** Pauses of only 5 s doubled the controller's CPU time, and still missed 45 s. Counting from before the first finding would alert for new volumes
([bug 781](../fixed/bug-781-maintenance-raises-critical-alert.md)), because no check tells since when a volume has been free.

| 2 million free volumes, 3 runs on shared CPUs | Pauses of up to 30 s | Pauses of 5 s |
| --- | --- | --- |
| From the controller's start to the count | 55 to 63 s | 55 to 65 s |
| From a later import to the count of its volume | 76 to 83 s | 63 to 76 s |
| The controller's CPU time | 0.29 to 0.31 cores | 0.58 to 0.64 cores |

**Tests.** `TestCheckStartsWhenFirstVolumeBecomesFrozen`, `TestInventoryCheckIsRepeatedWhenVolumeBecomesFrozen`, and `TestLargeInventoryDoesNotDelayFrozenCount`, which is marked as expected to fail.

**Cost.** One more check before an alert.
