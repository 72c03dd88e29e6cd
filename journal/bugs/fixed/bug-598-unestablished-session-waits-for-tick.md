# Bug 598: a claim waited up to a renewal interval for its sessions

- **Found by:** seed 800796 of `volease-bench random`, in which a releaser won again twice although it had a standby.
- **Cause:** The standby had been cut off during its first claim, and gave up the first heartbeats when that claim ended. Its next claim sent no prepare until the next tick had established the sessions.
- **Fix:** A cell that comes into use sends a heartbeat to each member without an established session.
- **Test:** `TestUnestablishedSessionDoesNotWaitForTick`.
