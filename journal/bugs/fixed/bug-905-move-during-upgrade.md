# Bug 905: a directory that was moved during the upgrade kept its ID

- **Found by:** an independent tester (a model), in the fix of [bug 277](bug-277-data-file-overwritten-in-place.md).
- **How it showed:** One of two copies was moved between the stop of `d0ca6e42` and the first start of the new program. The target wrote alone. After a restart of the cell, the undeleted source and the other copy served old data.
- **Cause:** The directory had no `BirthID` yet, so it looked like any that is upgraded in place.
- **Fix:** `CopyConfig.IsCopied` states the move for such a directory. The example sets it when `data.identity` is missing or names another file. A second tester found that case: a refused start had stored the target as the original. To treat every upgraded directory as copied would make each wait for its other copies.
- **Test:** `TestDirectoryMovedDuringUpgradeGetsNewID` in `replica`, and `TestCopiedDirectoryIsRecognizedBeforeItsIdentityIsDeleted` in the example.
- **Cost:** One field in `CopyConfig` and `Config`. Another store must set it, or upgrade before it moves a directory.
