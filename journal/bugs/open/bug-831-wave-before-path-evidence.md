# Bug 831: a wave begins before the paths of standbys and idle lookup clients are known (open)

**Found by** the author of the fix of [bug 713](../fixed/bug-713-wave-that-holder-cannot-follow.md) (a model), as the cases that it left.

**Symptom.** Both cases need a process that does not reach the joining members.

- A standby that reaches a majority of only the old members cannot win while the cell is joint. The abort takes 10.5 s in the simulator. If the holder
  stops meanwhile, the volume can lack a primary for longer than the 5 s of P4.
- A change can finish onto members that a lookup client does not reach, if that client has not reported a failed path by then. If it reaches no
  new member, its lookups return "unknown" until the path is repaired.

**Cause.** Only a joint cell makes a standby contact the joining member, and the controller must wait two heartbeats to tell a failed path from a first
request. A lookup client reports only members that it has tried.

**Attempts.** An abort at the first report and a majority rule for every standby were rejected; see [the decision](../../decisions/wave-evidence.md).
A fix may exist: a map version in which all processes only probe the joining member. It needs a new map format, and was not built.

A shorter wait before the abort was measured in the simulator, with a cell of three, 20 seeds, and a standby that misses one staying member:

| Wait | Joint time if it misses the joining member too | The same under 10% loss, at most | Changes unfinished after 4 minutes, if that fault lasts only 4 s |
| --- | --- | --- | --- |
| Two heartbeats and 1 s (kept) | 8.4 to 10.5 s | 53 s | 0 |
| One heartbeat and 1 s | 5.3 to 7.4 s | 41 s | 0 |
| 1 s | 2.1 to 4.3 s | 43 s | 4 |

Only the last meets P4, and only without loss. It was rejected, because an abort delays the change, which may be a repair, by 10 minutes. None helps the lookup client.

**Tests.** `TestStandbyIsBlockedForAtMostFiveSeconds` in `internal/membership/controller`, and `TestLookupClientWithoutReportSurvivesChange` in
`test/operations`, marked as expected to fail.
