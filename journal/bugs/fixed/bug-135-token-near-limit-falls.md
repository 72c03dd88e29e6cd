# Bug 135: a token above 4.5e15 fell when its voters were replaced

- **Found by:** an independent tester (a model).
- **How it showed:** After one term with a minimum token of 5e15, a rolling restart or a replacement of the cell made the next token 1.8e15 on 20 of 20 volumes, although running peers remembered the first. With 3e15 none fell.
- **Cause:** A counter far above 2^52 does not raise the common floor, so that one volume cannot lift all others to the limit ([bug 37](bug-37-minimum-token-limit.md)). Peers passed on only that floor.
- **Fix:** Such a counter sets a floor for its own volume. Peers pass these floors on with the common one.
- **Tests:** `test/runbooks`: `TestTokenNearTheLimitSurvivesReplacementOfTheCell`, `TestTokenNearTheLimitSurvivesRollingRestart`.
- **Cost:** By reasoning, each such volume takes about 40 bytes in the acceptors of its pod, and 44 in each floor report. Without such volumes, loading a record checks one empty map.
