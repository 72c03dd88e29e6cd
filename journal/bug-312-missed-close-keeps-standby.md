# Bug 312: an acceptor that missed a close keeps reporting the standby (open)

- **Found by:** an independent tester (a model).
- **How it showed:** One of five acceptors was cut off while the only standby's agent exited. After the partition, 115 of 200 leases reported a standby again, until 30 to 33 s after the exit.
- **Cause:** The acceptor keeps the waiter until its session times out, and one active member's report suffices.
- **Fix:** None has been tried. Requiring all active members would hide a live standby that reaches another majority. Members that saw the close could tell the holder which session has ended.
- **Test:** `test/protocol`: `TestStandbyIsDroppedAlthoughOneMemberMissedClose`, marked as expected to fail.
- **Cost:** None.
