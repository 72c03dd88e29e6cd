# Bug 550: a large batch reported healthy holders with fast failover as unknown

- **Found by:** a review of fast failover (a model).
- **How it showed:** `LookupBatch` of 65,536 volumes of one healthy holder gave 42,452 "unknown" at a round trip of 20 ms, and one of 20,000 gave 12,512 at 50 ms. A plain holder gave none.
  The agent's `Lookup`, `Watcher.Next` and the inventory check use the same answers.
- **Cause:** An answer ran out at the holder's deadline, which is 340 to 440 ms ahead. Each pass over the batch took longer, so only its last answers were left.
- **Fix:** The deadline limits only the confirmation's transit. An answer with `FlagSuspendable` that has arrived in time lasts half a lease duration, like a relayed one.
  The batch still confirms old answers again. A caller of `4ef5e91` ignores the flag, and keeps the bug.
- **Test:** `TestAnswerOutlastsLargeBatch` and `TestConfirmationDelayedPastSuspensionGivesUnknown` in `test/lookup`.
