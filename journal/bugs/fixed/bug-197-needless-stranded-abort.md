# Bug 197: a crash of a holder aborted a change

- **Found by:** an independent tester (a model).
- **How it showed:** An agent was restarted before `map apply`, or a `volease run` was killed beside a standby agent. The command aborted the change and blamed firewalls.
- **Cause:** A census merges the processes of one name. The live one made the server heard, and the dead one left overdue or expired leases. Only renewals cleared a server, and it had nothing to renew.
- **Fix:** Each process confirms the probe version of [bug 95](bug-95-unusable-new-members.md) by itself, with or without leases. A dead one counts only until its leases expire, and the command waits longer than that.
- **Test:** `internal/membership/reconfig`: `TestServersThatLoseNothingDoNotStopChange`. `internal/node/acceptornode`: `TestCensusListsEachActiveProcess`.
  `test/operations`: `TestCrashDoesNotAbortChangeOfMostMembers`.
- **Cost:** A change just after a holder's crash takes up to a lease longer.
