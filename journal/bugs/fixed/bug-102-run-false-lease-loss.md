# Bugs 102 and 123: `volease run` reported the loss of a healthy lease

**Found by** an independent tester (a model), and by CI: `TestRun/name_defaults_to_host_name` failed under `-race`.

**Symptom.** Exit code 4 after a slow start of the guard or the command, and for a command that had succeeded while the wrapper was stopped.

**Cause.** Deadlines were queued in a socket, and the guard judged the oldest before it read the others. The oldest belongs
to the first grant, which leaves about 1 s; a race build on a busy host can take that long to start. A resumed wrapper
also judged the deadline before it read the guard's result.

**Fix.** The deadlines are in shared memory, so the guard always reads the latest. The wrapper prefers the guard's result to its
own conclusion. A command that has exited before the SIGTERM deadline keeps its exit code.

**Tests.** `TestSlowGuardUsesLatestDeadline` and `TestExitCodeSurvivesStoppedWrapper` in `internal/frontend/supervisor`. `TestRun` is unchanged.

**Cost.** One shared page, from `memfd_create` or `/dev/shm`.
