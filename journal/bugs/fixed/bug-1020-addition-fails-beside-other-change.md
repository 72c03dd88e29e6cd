# Bug 1020: add-copy failed beside another change

- **Found by:** an independent tester (a model), in the fix of [995](bug-995-addition-succeeds-after-term.md).
- **How it showed:** `add-copy` reported that a concurrent command had removed its server. Beside a `remove-copy`, one copy was left in 4 of 4 runs.
- **Cause:** `AddCopy` took its own attempt for stored, although the primary had refused it.
- **Fix:** It reports a removal only after it has seen its server in a placement. A removal that comes earlier counts as preceding the addition.
- **Test:** `TestAdditionIsRepeatedAfterConcurrentRemoval` in the example.
- **Cost:** None.
