# Bug 774: a long name in `Transfer` broke the client's other calls

- **Found by:** an independent tester (a model).
- **How it showed:** While a client repeated `Transfer` with a name of 2,000 bytes, all its `TryAcquire` calls failed.
- **Cause:** The name went into a datagram unchecked.
- **Fix:** `Transfer` and `ConfirmTransfer` validate it. The error is still `ErrNoStandby`, because callers then know that they hold the lease.
- **Test:** `TestTransferRefusesInvalidServerName`.
