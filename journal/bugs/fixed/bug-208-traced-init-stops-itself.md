# Bug 208: a traced init process hung after a SIGSTOP from its own PID namespace

**Found by** an independent tester (a model).

**Symptom.** `unshare -Urpf bash -c 'kill -STOP 1; echo ok'` hung under `volease run`, but not with `--no-ptrace`.

**Cause.** The kernel ignores that signal for an init process only if it is not traced, and the guard passed it on.

**Fix.** The guard discards a SIGSTOP for an init process if the sender has a PID in that namespace. One from outside still stops it.

**Test.** `TestTracedInitIsStoppedOnlyFromOutside`. The case was also run on real processes.

**Cost.** One `ptrace` call and at most one read of `/proc` for each SIGSTOP of a traced process.
