# Bug 162: `Transfer` still succeeds for a standby that cannot acquire (open)

- **Found by:** an independent tester (a model), at `eb34a8e`.
- **How it showed:** With a standby that had no TCP during a map change, 50 of 50 volumes had no holder for the 15 s until the run ended. With one that was cut off from two members while a third restarted, for up to 9.1 s. Each showed in 2 of 2 runs.
- **Cause:** The confirmation of bug 98 does not cover these cases.
- **Fix:** Not tried.
- **Test:** None yet.
- **Cost:** None.
