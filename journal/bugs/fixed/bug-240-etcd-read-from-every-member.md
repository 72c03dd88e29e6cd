# Bug 240: map commands failed on a slow link to etcd

- **Found by:** an independent tester (a model).
- **How it showed:** With three members, a map of 229 kB and 1 Mbit/s, `map plan`, `map push` and `map export` timed out after 15 s.
- **Cause:** Since [bug 195](bug-195-hung-etcd-member-delays-abort.md) every member sent the map at once, so no attempt finished in its 3 s.
- **Fix:** Each attempt asks all members for the key's count, and then reads or writes at the first that answers.
- **Test:** `TestEtcdStoreTransfersMapFromOneMember`.
- **Cost:** One more round trip per request if there are several members.
