# Bug 868: `signing-key use` during a wave ends the leases of a server that does not trust the new key

- **Found by:** an independent tester (a model).
- **How it showed:** The wave could not finish, and its abort after 60 s ended 22 of the server's 30 leases for good.
- **Cause:** An abort gives the cell a new epoch too, but did not check that the holders can fetch it. `signing-key use` did not wait for holders to fetch a joint configuration.
- **Fix:** While a holder or a standby has the joint version and gets no later one, neither the timeout nor an obsolete target aborts the wave. The command waits for the holders of joint cells too.
  It does not wait for the wave's end, because the key that could sign that may be lost.
- **Test:** `TestCellStaysJointForHolderThatCannotGetLaterMap`.
- **Cost:** The cell stays joint until that server trusts the key or stops. An abort that saves another holder or standby still takes place.
