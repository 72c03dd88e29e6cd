# Bug 1031: the periodic update marks a low counter as complete

- **Found by:** an independent tester (a model), by reading the fix of [1025](bug-1025-snapshot-before-first-write.md), which caused it.
- **How it shows:** Two of three copies lose power under `d0ca6e42`, which lowers their counters, and are upgraded. After an idle term, the secondary takes over
  with a complete but low counter, and would refuse the third copy as diverged. Only a unit test has shown that counter.
- **Cause:** The periodic update of an idle term has the primary's last acknowledgment of an earlier term, which the power loss has lowered too.
- **Fix:** Only a position in the session's term completes a counter. Each update with a generation or a checkpoint has one.
- **Test:** `TestPositionOfEarlierTermCompletesNoCounter` in `replica`.
- **Cost:** None.
