# Bug 183: after `map apply`, `status` omits volumes that already had no primary (open)

- **Found by:** an independent tester (a model).
- **How it showed:** The only server was killed, and 50 volumes counted as without a primary. After `map apply` had replaced the members, `status` said "ok" with 0, and the alert ended.
- **Cause:** New members do not get the expiry log.
- **Fix:** None yet. The catch-up would have to copy the log, up to 2 million keys, and merge it with later acceptances; that was not attempted. `status`, its page and the manual now name this limit.
- **Test:** `test/protocol`: `TestNewMembersCountEarlierVacancy`, marked as expected to fail. It runs the engines without the catch-up, which a fix must add to it.
- **Cost:** None.
