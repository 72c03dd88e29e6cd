# Bug 185: one expired answer delayed a watcher's whole report

- **Found by:** `test/audit`, workload `one-pod`, on a loaded machine.
- **How it showed:** After the restart of a majority, 61 watches of one server were silent for up to 3.5 s, with a renewal interval of 1.2 s.
- **Cause** (by reading; the run was not reproduced): `Next` discards an answer that has run out, and withholds its report until the replacement arrives. The engine counts the discarded answer as a report, so a busy client may wait a further 2.1 s before it gives "unknown".
- **Fix:** Unless the caller was slow, such an entry is reported as "unknown" after 100 ms without progress.
- **Test:** `TestReportDoesNotWaitForSilentHolderOfExpiredAnswer`.
- **Cost** (by reasoning): One "unknown" if an answer runs out and the next takes over 100 ms.
