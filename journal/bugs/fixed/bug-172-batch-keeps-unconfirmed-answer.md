# Bug 172: `LookupBatch` returned a holder that had been replaced

- **Found by:** an independent tester (a model), at `eb34a8e`.
- **How it showed:** 26 answers in four runs with faults named a holder that had been replaced 0.5 to 0.7 s earlier. P6 held.
- **Cause:** In the second pass, an entry kept its old answer while the lookup that should confirm it got no answer.
- **Fix:** An entry is "unknown" if that lookup has taken 200 ms (plus 20 µs per ID) longer than its last one. An answer can still be about 350 ms and a round trip old.
- **Test:** `TestLookupBatchDropsAnswerThatIsNotConfirmedAgain`.
- **Cost** (by reasoning): A holder that stalls for that long at the end of a second pass is "unknown".
