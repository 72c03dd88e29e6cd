# Bug 95: a change completed onto acceptors that servers could not use

- **Found by:** an independent tester (a model).
- **How it showed:** The new members had UDP blocked, IPv6 addresses, or an outdated keyring. Every lease was lost.
- **Cause:** `prepare` checked only TCP from the admin host, and a resumed change skipped it.
- **Fix:** New members must answer on their UDP ports and have the key that current members send with, also on a resume. A plan
  refuses a new IP version. Only a server can test its own path, so after the joint push the command reads the censuses, and aborts within
  half a lease if a holder renews with the old set only.
- **Test:** `test/operations`: `TestChangeWaitsForUDPPortsOfJoiningMembers`, `TestChangeIsAbortedIfHolderDoesNotReachJoiningMembers`. `test/runbooks`:
  `TestJoiningMembersNeedTheKeyInUse`. `internal/reconfig`: `TestChangeIsAbortedBeforeStrandedHolderLosesLeases`. `internal/placement`: `TestPlanRefusesAnotherIPVersion`.
- **Cost:** A change takes up to one renewal interval longer. A cluster cannot change its IP version.

Expected to fail: `TestStrandedHolderKeepsShortLease`. The abort needs the command to be running (it outlasts a timeout or a first signal: [bug 165](bug-165-holder-check-failed-open.md)), and comes after leases below 3 s have expired; their former holders still cause it. In simulation, a 3 s lease with a 1 s interval expired with 2 of 24 seeds; none did with 0.9 s, or from 3.3 s on. An earlier abort would also hit healthy holders that are still fetching the map. It does not see a server that holds no lease.
Closing both gaps needs a map version in which servers probe acceptors that do not vote yet, which is a new step of the protocol.
