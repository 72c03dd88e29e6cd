# Bug 210: a test of `TryAcquire` raced the holder's expiry

- **Found by:** CI.
- **How it showed:** `TestTryAcquireReportsWhyItFailed` got `ErrHeld` where it expected `ErrUnavailable`. It repeated in 1 of 200 runs with pauses of 20 to 120 ms.
- **Cause:** The test was wrong. It stopped two of three acceptors and tried while another server still held the lease, which the third acceptor reported. `ErrHeld` is right then.
  The test usually passed because the 2 s lease ended about 40 ms before the try's 2 s timeout.
- **Fix:** The test waits for the lease's end and then tries. Its assertions are unchanged.
- **Test:** The same one: 200 of 200 runs with the same pauses.
- **Cost:** None in the product.
