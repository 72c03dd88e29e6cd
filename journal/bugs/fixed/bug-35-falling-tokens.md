# Bug 35: fencing tokens fell after restarts

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** A token fell from 995759 to 66 when all acceptors and servers restarted. It also fell when the only voter that knew it restarted, and after a change of the cell.
- **Cause:** A token is a ballot counter, and acceptors keep counters only in memory.
- **Fix:** Before it votes, an acceptor takes a floor from its peers' counters and the median of their wall clocks; see [tokens.md](../../decisions/tokens.md).
- **Test:** `test/runbooks`: `TestTokensRiseAndStayValidWhenEverythingRestarts` and `TestPeersPassOnTokensAheadOfTheClocks`. Every scenario checks `token_order`.
- **Cost:** Tokens need 64 bits. A silent peer delays the first vote in a new cell by at most 200 ms.
