# Bug 38: `volease run` started a command that it could not kill

**Found** in the release; the finder was not recorded.

**Symptom.** As root with only `CAP_SETUID` and `CAP_SETGID`, a command that used `su` outlived a partition: two primaries.

**Cause.** `kill` failed with `EPERM`, and the error was discarded.

**Fix.** Without `CAP_KILL`, the command loses `CAP_SETUID` and cannot regain it. A refused SIGKILL is logged and repeated, and the lease is not released.

**Test.** `TestRunSupervision`, "change of user".

**Cost.** A command that changes its user needs a wrapper with `CAP_KILL`.
