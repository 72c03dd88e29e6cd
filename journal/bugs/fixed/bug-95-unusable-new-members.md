# Bug 95: a change completed onto acceptors that servers could not use

- **Found by:** an independent tester (a model).
- **How it showed:** The new members had UDP blocked, IPv6 addresses, or an outdated keyring. Every lease was lost.
- **Cause:** `prepare` checked only TCP from the admin host, and a resumed change skipped it. Only a server can test its own path, and it first did so in the joint version, where
  its leases already depended on that path. The first fix raced an abort against their expiry. Bugs 156, 157, 165, 174, 192, 195, 196 and 197 were failures of that race,
  which leases of 3 s or less, and a killed command, always lost.
- **Fix:** New members must answer on their UDP ports and have the key that current members send with, also on a resume. A plan refuses a new IP version.
  A probe version (C2) names the new members without putting them in a quorum. Each process reports in its requests whether they answer it, and the joint version waits for those reports. The race is removed.
- **Safety:** The probe version changes no cell's members, epoch or member hash, so to C1 to C6 it is like a version of `key deny`. Its commit needs the same answers as the joint one.
  The reports only delay or abort a change.
- **Test:** `test/operations`: `TestChangeWaitsForUDPPortsOfJoiningMembers`, `TestChangeIsAbortedIfHolderDoesNotReachJoiningMembers`. `test/runbooks`:
  `TestJoiningMembersNeedTheKeyInUse`. `internal/membership/reconfig`: `stranded_test.go`, which uses the engines' own censuses. `internal/membership/placement`: `TestPlanRefusesAnotherIPVersion`.

An independent tester (a model) found two more failures of the race: a remaining member heard a holder that got no replies from it, and an old member hung just before the joint push.
With the probe version, those scripts end in an abort with 0 of 50 leases lost, in 14 of 14 and 4 of 4 runs. In the second, the member now hangs during `probe`.

## Why the servers report

The censuses of the new members could show sessions instead. But only the server knows that replies arrive, and which cells it awaits a lease in. Its report also shows that it can fetch
a map, and needs no matching of processes between censuses.

## Cost

Seconds for a `map apply` that replaces three of five acceptors, on loopback with the default timing and 50 leases per server. Median and range of five alternating runs:

| Servers | Before | After |
| --- | --- | --- |
| 0 | 10.27 (10.23 to 10.31) | 10.27 (10.26 to 10.30) |
| 1 | 12.30 (12.28 to 13.27) | 11.80 (10.79 to 12.83) |
| 10 | 13.29 (13.28 to 13.30) | 13.36 (12.81 to 13.36) |

The probe takes up to one renewal interval, as the former check did.

- A change commits one more version, in map format 3. Other maps keep their format and hash. A cluster cannot change its IP version.
- The abort comes after a lease, a renewal interval and 2 s, instead of half a lease. A change just after a holder's crash waits for its leases to expire.
- A standby that does not reach the new members, or a server that cannot fetch the map, now stops a change too.
- A path that fails after the probe is a partition from the joint cell's quorum. The leases expire, and the command aborts at `confirm`. The race could save them if the path failed in the first seconds.
- A joint version that an earlier build has committed and not pushed has no probe version, so only the check at `confirm` covers it.
