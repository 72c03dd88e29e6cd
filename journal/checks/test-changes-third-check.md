# Third check of the changes to existing tests

An independent reviewer (a model) read the changes to existing test and build files between `5a8381b` and `22837ef`, under the rule of
[the first check](test-changes-check.md). No test was deleted, and no file in `scenarios/` changed. Verdicts come from reading, except where a run is stated.

## Less strict, and restored

| Test | Change | Verdict |
| --- | --- | --- |
| `TestDescendantsExitWhenGuardAndWrapperAreKilled`, the two `group-only` cases | Since `b7b1a52`, the guard's exit resumes the stopped wrapper in that mode. It can kill the descendant before its own SIGKILL arrives. | With a kill pipe that sends groups no SIGKILL, 2 of 20 cases passed. On the real code, 2 of 100 runs failed because the wrapper had already exited. These cases now stop the guard and kill the wrapper first, with the same scripts and limit: 20 of 20 fail with that mutant. |

## Changed workload

| Test | Change | Verdict |
| --- | --- | --- |
| `TestStandbyWithOutdatedMapOfUnchangedCellConfirms` (new in this range, changed in `4540087`) | The map that the standby lacks shortens the lease, instead of halving the renewal interval. | The old test was wrong: such a standby misses heartbeats, so S3 makes it silent. In runs at six phases of its tick, the old workload failed at three and the new one at none. As strict for bug 162: it fails if `KindCanVote` is ignored. The refusal keeps the lease, and is now a [known limit](../../docs/design/guarantees.md#known-limits). |

## As strict or stricter

| Tests | Verdict |
| --- | --- |
| `TestCommandRunsWithoutSeccompAndPtrace`, `TestInitOfPIDNamespaceWithoutPtrace` | Stricter: the marks of bug 64 became assertions, with the same faults and 3 s. `fallback_test.go` marks what stays open. |
| `TestExitCodeSurvivesStoppedWrapper`, the other cases of `TestDescendantsExitWhenGuardAndWrapperAreKilled` | They wait until SIGSTOP has taken effect. Counts, limits and assertions are unchanged. |
| Mutants "S8 standby reaches a majority" and "N5 probe budget" | They follow the new expressions, with the same effect, test and expected output. Both were detected in a run. |
| `datagrams_v2.txt` | Two kinds were added. Compared byte by byte, the batch of all kinds gains two bytes and has another authentication tag. No other datagram changed. |
| `runWrapper`, `readPIDs` and `TestMain` of `internal/frontend/supervisor` | The same modes and checks, through `PrepareHost` and `parsePIDs`. |
| `TestStopNeedsMajorityForEveryHolder`, the other changed test files | Only added cases and tests. |
| `deploy/build-dist.sh` | Only defaults for the version and the date outside a Git checkout. |
| `TestNewMembersCountEarlierVacancy` (changed later, in `3b7597e`) | Stricter: the mark of bug 183 became an assertion, with the same workload, timing and majority. The test runs the copy itself; `TestVolumesWithoutPrimaryAreReportedAfterReplacement` checks that a node starts it. |
