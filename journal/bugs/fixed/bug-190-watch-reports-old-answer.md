# Bug 190: a watch reported the answer to a question from before its holder's pause

- **Found by:** `test/audit`, workload `one-pod`.
- **How it showed:** When a holder resumed after 3.2 s, 51 reports had an `AskedAt` 3.1 s old, with a renewal interval of 1.2 s. P6 held, but says little for such an answer.
- **Cause:** The holder renewed, and then answered the questions in its socket. The watcher took any answer that had not run out.
- **Fix:** An answer that is older than a renewal interval plus the watch timeout makes the watcher ask again.
- **Test:** `TestWatchReportsNoAnswerToOldQuestion`.
- **Cost:** One more round trip after such a pause, by reasoning.
