# Bug 1064: a watcher of `d0ca6e42` is late at upgraded acceptors under loss

- **Found by:** an independent tester (a model), in the fix of [bug 746](bug-746-watch-is-late-with-two-members-down.md).
- **How it showed:** With 10% loss, 13 of 11,422 reports of a new holder took over 1 s, and up to 2.5 s.
- **Cause:** A member pushed no renewal to any standing wait. Such a watcher waits at two members of five, and both can miss the propose.
- **Fix:** A registration states that the client waits at a member of every majority (`FlagEveryMajority`). Other waits get the push of a renewal.
- **Test:** `TestRenewalIsPushedToWaitWithoutFlagEveryMajority`.
- **Cost:** One flag, which older acceptors ignore.
