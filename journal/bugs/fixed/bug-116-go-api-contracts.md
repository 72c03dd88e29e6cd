# Bug 116: calls broke their contracts at `Close` and with bad input

- **Found by:** an independent tester (a model).
- **How it showed:** `LeaseSet.Next` dropped final events, `LookupAsync` never called back, `Watcher.Add` after `ErrLimit` watched nothing, and a zero `AcquireOption` panicked.
- **Cause:** `Close` woke the callers before the engine had stopped, and a loop that had not started dropped its tasks. A refused volume stayed in the watcher's table.
- **Fix:** `Close` waits for the loop's start, and wakes callers last. A refused volume counts as removed. A zero option does nothing, and a negative keep-alive timeout is an error.
- **Tests:** `contract_test.go`.
- **Cost:** `Close` takes one more round trip through the loop.
