# Bug 881: a repeated lease ID could lower a generation in the agent's table

- **Found by:** an independent tester (a model), by reading.
- **How it showed:** In a unit test, `UpdateReplica` with one lease ID twice, and the sequence numbers 7 and 6, stored 6. So did `PublishGeneration`.
- **Cause:** Each entry was checked against the state before the request, and the last one was stored.
- **Fix:** Both methods refuse a request that repeats a lease ID, without effect.
- **Test:** `TestRepeatedLeaseIDCannotLowerGeneration`.
- **Cost:** A client that repeats an ID in one such request gets `invalid_argument`.
