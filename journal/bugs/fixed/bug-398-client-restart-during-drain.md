# Bug 398: a drain refuses a restarted client whose standby has confirmed

- **Found by:** a developer (a model), as a limit of the fix of [bug 351](bug-351-drain-after-client-restart.md).
- **How it shows:** A holder is drained and its standby confirms. The standby's server is drained too, and then its client restarts before the grant. The volume ends on neither server.
- **Cause:** The restart ends the standby, and a draining agent refuses every new `Acquire`.
- **Considered, but not tried:** Accepting an `Acquire` until the volume's `handoverEndsAt`. A drain waits only for the claims that existed at its start, so it
  would exit with 0 and the server would then win a lease. A fix must also make the drain wait by volume, and hand over or list such later claims.

## The fix

A draining agent admits an `Acquire` of a volume whose handover is pending, and the drain waits by volume. See [the decision](../../decisions/drains-end-on-a-successor.md).
The tests are `TestDrainAcceptsRestartedClientDuringHandover` and, on real processes, `testClientRestartDuringDrain`.
