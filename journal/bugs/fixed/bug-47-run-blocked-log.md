# Bug 47, `volease run`: a log reader could kill or hang the wrapper

**Found** in the release; the finder was not recorded.

**Symptom.** The wrapper died when the reader of standard error exited, and never exited when it stopped reading. SIGHUP ended a standby.

**Cause.** Go ends a process on `EPIPE` from descriptor 2, log writes were synchronous, and SIGHUP had its default effect.

**Fix.** Logs go through a queue to a duplicate of the descriptor, the exit waits only briefly for them, and a standby ignores SIGHUP.

**Tests.** `TestDaemons`: the "wrapper with" cases, "lost lease with blocked log" and "standby with SIGHUP".

**Cost.** Log lines are dropped while the reader is blocked.
