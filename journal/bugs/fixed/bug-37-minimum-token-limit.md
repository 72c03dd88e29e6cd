# Bug 37: one volume's minimum token broke the others

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** After a minimum of 2^48 - 1 on one volume, new processes got `ErrLimit` for the issued tokens of 20 other volumes.
- **Cause:** The limit was relative to the highest counter that the client had seen, and one high counter spread to all volumes.
- **Fix:** The limit is absolute, and a counter far above the floor raises no other volume's floor; see [tokens.md](../../decisions/tokens.md#the-limit-of-a-minimum-token).
- **Test:** `test/protocol`: `TestMinTokenOfOneVolumeKeepsOtherTokensValid`. `test/runbooks`: `TestTokensRiseAndStayValidWhenEverythingRestarts`.
- **Cost:** An acceptor never frees the record of a volume with such a minimum.
