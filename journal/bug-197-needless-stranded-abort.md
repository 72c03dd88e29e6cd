# Bug 197: a crash of a holder aborted a change

- **Found by:** an independent tester (a model).
- **How it showed:** An agent was restarted before `map apply`, or a `volease run` was killed beside a standby agent. The command aborted the change and blamed firewalls.
- **Cause:** A census merges the processes of one name. The live one made the server heard, and the dead one left overdue or expired leases. Only renewals cleared a server, and it had nothing to renew.
- **Fix:** A server that renews no lease in the cell is cleared if members that stay in the cell hear it, and are a majority of the new set.
- **Test:** `internal/operator`: `TestServerWithoutLeasesIsClearedByHeartbeats`.
- **Cost:** None measured.

## Still open: changes that depend on joining members

If most members are replaced, or the live process uses only other cells, the change can still be aborted. Counting joining members that hear the server was tried:
they also hear the first requests of a server that gets no replies, and with leases of 1 s such a server passed the first check in 3 of 3 runs.
The census would have to report two-way sessions, per process. `TestCrashDoesNotAbortChangeOfMostMembers` marks it.
