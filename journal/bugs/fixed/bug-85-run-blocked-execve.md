# Bug 85: a command whose `execve` blocked started after the takeover

**Found by** an independent tester (a model).

**Symptom.** The command started and wrote after another server had the lease, and SIGTERM hung.

**Cause.** `ForkExec` returns only after `execve`, and the guard enforced nothing until then.

**Fix.** The guard starts a copy of its own executable, contains it, arms its timers, and only then lets it execute the command. It does not wait for the result.

**Test.** `TestBlockedExecutionIsStopped`.

**Cost.** One more process start, included in the figure of [bug 64](bug-64-run-descendant-survives.md).
