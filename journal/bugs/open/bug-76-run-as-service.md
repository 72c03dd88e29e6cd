# Bug 76: zombies as PID 1, SIGTERM twice under systemd, and a lowered `rmem_max`

**Found** in the release; the finder was not recorded.

**Symptom.** As PID 1, the wrapper left zombies. With systemd's default `KillMode`, the command got SIGTERM from systemd and from the guard.

**Cause.** The wrapper reaped only the guard, and every SIGTERM was forwarded at once.

**Fix.** The wrapper reaps all children, also as a standby. A guard that receives SIGTERM together with SIGCONT forwards nothing: systemd sends that pair to every process of a unit.

**Still open** for a SIGTERM without SIGCONT. Linux does not show whether an untraced process has handled a signal, and `kill $(pidof volease)` reaches wrapper and guard but not the command.
The guard therefore holds the forwarded one back for half of the stop timeout, and a command that needs longer gets two. So does one whose guard is signalled over 50 ms after the wrapper.

**Rejected prototypes.** Each passes the marked test. The table has the SIGTERMs that the command received, in each of 10 runs; 1 is correct.

| Guard | Broadcast includes the command: handler; `sigwait` | Broadcast omits the command |
| --- | --- | --- |
| Unchanged | 2; 2 | 1 |
| Forwards nothing after a broadcast | 1; 1 | **0**, so SIGKILL ends the command |
| Traces every command, and forwards unless it has seen the delivery | 1; **2** | 1 |

A tracer sees no signal that a command takes with `sigwait`, and it excludes debuggers. For such a command the guard observes the same in both columns,
but must forward in only one, so no rule is correct in both.

**Tests.** `TestRunSupervision`, "orphans of PID 1", `TestGuardForwardsNoTerminationAfterBroadcastOfSystemd` and `TestBroadcastTerminationIsNotRepeatedAtOnce`. `TestSlowCommandReceivesOneBroadcastTermination` marks the open part.

**Cost.** SIGTERM reaches the command 50 ms later. It serves meanwhile. SIGTERM and SIGCONT to only wrapper and guard end the command with SIGKILL at the stop timeout.

**The package.** `postinst` applied the package's `net.core.rmem_max` even where the host's was larger. It now applies the value only to a lower limit, at no cost.
The test is `TestInstallationKeepsLargerSocketBufferLimit` in `test/operations`.
