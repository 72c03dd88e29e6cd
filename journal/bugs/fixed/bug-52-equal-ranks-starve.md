# Bug 52: a third candidate of equal rank never won

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** Of three candidates that each held for 1 s, released and asked again, two alternated.
- **Cause:** Not traced: the first engine, whose standbys polled, was replaced.
- **Fix:** Acceptors keep the waiters through changes of holder, by rank and then by arrival (S3).
- **Test:** `test/protocol`: `TestCandidatesOfEqualRankTakeTurns`.
- **Cost:** 32 bytes per waiter at each acceptor.
