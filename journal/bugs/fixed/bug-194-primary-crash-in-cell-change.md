# Bug 194: no failover if a primary with generations crashes during `map apply`

- **Found by:** an independent tester (a model).
- **How it showed:** `map apply` replaced three of five members, or shrank the cell to three. The holder was killed during the command or at its exit. The standby got 0 of 100 volumes, in 8 of 8 runs.
- **Cause:** Joining members, and all members of a smaller cell, forget generations at the final version (G2). Only the holder restored them, after it had fetched that version.
- **Fix:** G6. After the barrier's wait, `map apply` copies the generations that a majority of the old members knows to the new members, and renewals from then on count in the final version. No holder is needed.
  An earlier fix remains for members that miss the copy: `publish` waits while one reports `awaits_generations`.
- **Tests:** `TestVolumeFailsOverIfHolderCrashesDuringApply` (four changes, a crash in each second), `TestVolumeFailsOverAfterKilledApplyIsResumed` (every kill point, with `--off`), `TestVolumeThatStartsAfterExportFailsOver`,
  `TestCopyKeepsStaleCopyFromWinning`, `TestRestartedMemberRefusesImport`, `TestPublicationCountsOnlyMembersThatSupportTheTerm`, and the search `TestGenerationSearchWithCopy`, with 12 mutants.

## Safety

A member that knows a generation must have every completed advance that counted it. An import keeps that:

| The advance | Why the importing incarnation has it |
| --- | --- |
| Completed before the exports | It had a majority of the old set, which meets every knowing majority of the exports. The barrier's wait excludes later advances of the old set alone, and the first import precedes the final version. |
| Completes later, and counts this incarnation | It accepted the renewal, an import never lowers a generation, and none is freed during the copy. |
| Completes later, and counts an earlier incarnation | Impossible now. A holder counts only members that still support its term, which ends before their restart wait does. It used to count acceptances of any age; that was safe only because a restarted member learned from holders alone. |

The search has one cell change, one advance and one restart, with each export and import as a step. It has no time: that support and delayed renewals end with the waits (R3, R8) is assumed there.

## Real processes

`replicated-volume` with 4 s leases; three of five members replaced, all five replaced, and five shrunk to three. The primary was killed at the command's start, at `joint`, during `wait` and at `publish`.

| Runs | Before | After |
| --- | --- | --- |
| The secondary serves the last write | 2 of 12: the two early kills of the shrinking cell | 12 of 12, 3.0 to 7.3 s after the kill |
| A secondary that has missed a write serves | 0 of 6 | 0 of 6 |

## Cost

The step adds 2% of `max_lease_duration` and three or four calls to each member, and one more per 1,771 volumes. Without a crash, the command took 5.2, 5.2 and 4.7 s before, and 4.8, 5.4 and 4.2 s after (one run per change).
An export scans the acceptor's generations in one task of its event loop: 0.4 ms for 10,000 and 75 to 100 ms for a million. The command holds all exports in memory.
If the holder crashes before it has renewed with a majority of new members, the failover waits for the step `copy`, or for an abort.

## Options that were not built

| Option | Assessment |
| --- | --- |
| Members keep what they knew in the joint configuration | A stale copy wins: a later holder with the old map can advance without them. |
| `map apply` replaces one minority at a time | Does not cover a smaller cell, and each step must wait for the failovers of the one before. |
| A second joint version after the barrier | Changes the map format, and does not help a holder that crashed before the first. |
