# Bug 131: after a key rotation, watches reported a handover up to 3 s late

- **Found by:** an independent tester (a model).
- **How it showed:** The watcher dropped the notification of a holder with a server credential. It was never released.
- **Cause:** A watch that a relay confirms never locates again, so it had a ticket only for the old key.
- **Fix:** When its primary key changes, a client locates one volume of each such holder.
- **Tests:** `TestWatchIsNotifiedAfterAKeyRotation`.
- **Cost:** Three entries per watched holder and rotation.
