# Bug 51: one acquisition caused a warning about late renewals

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** On an idle cluster the status page warned for 10 to 20 s after an acquisition. The alert used the same value.
- **Cause:** The margin included the last step of a new term's growth, which is short by design.
- **Fix:** The growth of a term does not count.
- **Test:** `test/operations`: `TestAcquisitionOnIdleClusterCausesNoWarning`.
- **Cost:** None.
