# Bug 1132: the check of the largest inventory was never reported

**Found by** an independent tester (a model).

**Symptom.** With 33,554,432 volumes, `volease_inventory_checked` stayed 0, and the controller logged nothing.

**Cause.** A check took about 100 s, and acceptors dropped a result 90 s after the check's start. Checks above 30 s left gaps.

**Fix.** A result states the duration of its check, and lasts three times that longer. The controller logs a result that has expired or that no
acceptor has received. Counting the age from the check's end would still leave gaps, and repeating a result would falsify its age.

**Test.** `TestSlowInventoryCheckIsReportedUntilNextOneEnds` and `TestSlowInventoryCheckStatesItsDuration`.

**Cost.** The field `duration_ns`, which older acceptors ignore. The result of a dead controller lasts longer, by 30 minutes at most.
