# Bug 135: a token above 4.5e15 falls when its voters are replaced (open)

- **Found by:** an independent tester (a model).
- **How it showed:** After one term with a minimum token of 5e15, a rolling restart or a replacement of the cell made the next token 1.8e15 on 20 of 20 volumes, although running peers remembered the first. With 3e15 none fell.
- **Cause:** A counter far above 2^52 raises no floor, so that one volume cannot lift all others to the limit ([bug 37](bug-37-minimum-token-limit.md)). Peers pass on only floors.
- **Fix:** None. Sharing these counters brings bug 37 back, and refusing such minimums only moves the limit, as [tokens.md](tokens.md#the-limit-of-a-minimum-token) shows. What is left to try is to send such records, per volume, with the floor. A caller that keeps passing its minimum token is not affected.
- **Test:** `test/runbooks`: `TestTokenNearTheLimitSurvivesReplacementOfTheCell`, marked as expected to fail.
- **Cost:** None.
