# Bug 36: two servers got the same token

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** Two servers that passed a minimum token of 1 both got token 2, with a restart of the cell between them.
- **Cause:** That of [bug 35](bug-35-falling-tokens.md): the restarted cell had forgotten the first token.
- **Fix:** The same floor.
- **Test:** `test/runbooks`: `TestTokensRiseAndStayValidWhenEverythingRestarts`.
- **Cost:** Nothing beyond that of bug 35.
