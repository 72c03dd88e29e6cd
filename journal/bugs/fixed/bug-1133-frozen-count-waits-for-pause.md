# Bug 1133: a large inventory delayed the alert for a frozen volume

**Found by** an independent tester (a model).

**Symptom.** With 2 million volumes, the count of frozen volumes appeared after 75 to 110 s instead of 45 s.

**Cause.** Checks began every 35 s, so the first one that was 45 s after a finding came after 70 s.

**Fix.** While no volume is frozen, a check begins when the oldest finding is 45 s old. The wait for the first finding remains: up to 30 s and one check.

**Test.** `TestCheckStartsWhenFirstVolumeBecomesFrozen` and `TestInventoryCheckIsRepeatedWhenVolumeBecomesFrozen`.

**Cost.** One more check before an alert.
