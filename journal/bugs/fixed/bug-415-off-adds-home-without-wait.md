# Bug 415: a truthful `--off` adds a lost home again without a restart wait

- **Found by:** an independent tester (a model), who tested the fix of bug 368.
- **How it showed:** After the steps of bug 368, the pod's first acceptors were killed, wiped and named by `--off`. `map apply` exited after 0.3 s,
  and 20 of 20 volumes had two primaries for 7 to 9 s.
- **Cause:** The check of the announced acceptors skipped those that are off. No cell moved, so the barrier's restart wait did not run.
- **Fix:** If `--off` names an announced acceptor, one restart wait (step `expire`) precedes the first commit of a new change, and the abort of a resumed one.
  An announced acceptor that answers counts only after its own restart wait, because it may have been wiped.
- **Cost (reasoned):** One restart wait in those cases, also if no store was restored, and two if an abort leaves such an acceptor listed. Cells that the same command repairs wait that much longer.
- **Test:** `internal/membership/reconfig`: `TestHomeIsAddedAfterLeasesOfAnnouncedAcceptorsExpire`.
