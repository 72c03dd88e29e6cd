# Bug 144: three more disk faults froze a volume beside a current copy

- **Found by:** an independent tester (a model), while trying to break the fixes of bugs 90 and 126.
- **How it showed:** The primary kept its lease when it could not store its generation, when its disk hung while it stored a new token, and when a read failed.
- **Cause:** The fix of bug 126 covered only the data writes.
- **Fix:** Every disk access of a term has the timeout, and every failure ends the term, except a failed read of a sole copy. `Copy.ReadLocal` gives a resynchronization the same.
- **Test:** `replica/disk_test.go`.
- **Cost:** One failed read moves the volume and stops that copy.
