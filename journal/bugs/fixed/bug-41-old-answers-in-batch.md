# Bug 41: `LookupBatch` returned replaced holders

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** With one slow volume among 200, 4% of the answers named a server that had been replaced 0.4 s before the return.
- **Cause:** Early answers waited for the slowest one, and were returned unchanged.
- **Fix:** Answers that have waited are confirmed again.
- **Test:** `TestLookupBatchConfirmsAnswersThatWaited`.
- **Cost:** A batch with a slow volume asks the other holders twice.
