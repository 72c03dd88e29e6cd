# Bugs 452 and 457: sessions reopen without backoff

- **How it showed:** A slow secondary blocked the guest for 10 of 12 s (452). A full secondary was rebuilt in a loop, which read 3 GB in 20 s (457).
- **Cause:** The next session began a tenth of the peer timeout after each failure.
- **Fix:** The delay doubles up to a minute, and is logged with the reason. After a timeout it starts at 12 peer timeouts, unless the copy was unreachable rather than slow.
- **Tests in `replica`:** `TestSlowSecondaryDelaysOneWrite` and `TestFailingResynchronizationBacksOffAndIsLogged`.
