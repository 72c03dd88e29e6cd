# Bug 542: the wrapper spared a descendant that it adopted from an exiting guard

**Found by** `TestWrapperKillsUncontainedDescendant` under the race detector.

**Symptom.** With `--allow-uncontained`, the guard was killed and the wrapper reported that it had killed the command, but a descendant kept running.
That can give two primaries. Without the flag, the kernel's containment killed the descendant.

**Cause.** The fix for [bug 103](bug-103-run-inherited-children.md) spares the sessions of the wrapper's children, as listed while the guard's socket is open.
It assumed that the guard closes the socket before the kernel reparents its children. That holds for one thread. With several, the kernel reparents them once
every thread has `PF_EXITING`, and another thread may still have the descriptor table. The command's own session was then recorded as unrelated.

**Fix.** A listing counts only if the guard's main thread lacks `PF_EXITING` afterwards. If that cannot be read, the listing is ignored, which kills more processes and never fewer.

**Test.** The same test. On a busy machine it failed in 18 of 60 runs before the fix, and in 0 of 90 after it.
