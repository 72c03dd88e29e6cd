# Bug 1065: a member that is rolled back during a partition does not get its waits again

- **Found by:** an independent tester (a model), in the fix of [bug 1062](bug-1062-registrations-starve-acceptors.md).
- **How it showed:** All members restarted with `d0ca6e42` while the watcher was cut off. 10 s after the partition, 191 of 384 reports took over 1 s, and up to 2.7 s.
- **Cause:** The client still knew an incarnation, so it sent one registration. The answer had no incarnation, and so showed no restart.
- **Fix:** If the reply to the latest datagram of registrations has no incarnation, the client deletes the known one and registers all watches at that member.
- **Test:** `TestRepeatedConfirmationsRegisterOnlyAtRestartedMember`.
- **Cost:** If the only registration of a datagram does not fit and its successor is delayed, the member gets all registrations once without need.
