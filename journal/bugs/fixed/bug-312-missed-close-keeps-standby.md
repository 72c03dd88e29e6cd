# Bug 312: an acceptor that missed a close kept reporting the standby

- **Found by:** an independent tester (a model).
- **How it showed:** One of five acceptors was cut off while the only standby's agent exited. After the partition, 115 of 200 leases reported a standby again, until 30 to 33 s after the exit.
- **Cause:** The acceptor keeps the waiter until its session times out, and one active member's report sufficed.
- **Fix:** A report no longer counts once a responsive majority knows no standby, because such a standby cannot win (S8).
  If a member retracts its report and silent members leave that undecided, the holder checks the standby on its next tick, as `ConfirmStandby` does.
  Requiring all active members would hide a live standby that reaches another majority. A close that a responsive majority has missed still counts as a crash.
- **Test:** `test/protocol`: `TestStandbyIsDroppedAlthoughOneMemberMissedClose` and `TestMissedCloseIsDetectedWithoutDenyingMajority`.
  `TestStandbyOfOtherMajorityIsReported` guards the live standby. On real processes, 0 instead of 136 leases report the standby again.
  With two further acceptors killed at the close, the reports end after 5.7 s instead of 40 s.
- **Cost:** By reasoning: a new standby shows once a majority has reported it, and a client visits its volumes whenever a member becomes silent or responsive.
  The undecided case costs one check per lease and renewal interval until the session times out, and a new standby then shows with the next check.
