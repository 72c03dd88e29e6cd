# Bug 195: a hung etcd member delayed the abort of a change

- **Found by:** an independent tester (a model).
- **How it showed:** With one of three etcd members stopped, the abort for stranded holders took 11.2 s instead of 5.1 s, and all 50 leases expired in four of five runs.
- **Cause:** The client sent each request to the next endpoint, so every third one waited 3 s.
- **Fix:** A read asks every member and takes the first answer. A write goes to the member that has just answered.
- **Test:** `internal/membership/mapstore`: `TestEtcdStoreDoesNotWaitForHungMember`. On real processes the abort took 5.0 s, and no lease expired, in three of three runs.
- **Cost:** Each read of the map went to every member, which caused [bug 240](bug-240-etcd-read-from-every-member.md).
