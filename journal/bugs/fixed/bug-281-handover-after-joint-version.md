# Bug 281: a handover just after `joint` froze a volume with generations for 21 s

- **Found by:** an independent tester (a model).
- **How it showed:** `map apply` replaced three of five members, and the primary was stopped or killed 50 ms after `joint`. The secondary took over after 20.6 to 21.2 s.
- **Cause:** Until the step `copy`, joining members learned generations only from holders that had the joint version. `copy` follows the barrier's wait, and `confirm`, which waited a lease duration for the stopped server.
- **Fix:** After the push of the joint version, the command copies the generations to the joining members, for the joint configuration only.
- **Tests:** `TestHandoverAfterJointPushDoesNotWaitForCopy`, `TestJointImportIsKnownOnlyToJoiningMemberInJointConfiguration`, `TestJointImportRequiresJointVersionInStore`. In `TestGenerationSearchWithCopy`, a joining member imports the stale generation at any time of the joint version.
- **Cost:** By reasoning: one more export per old member and one more import per joining one ([sizes](bug-194-primary-crash-in-cell-change.md#cost)), while the holders send their terms to the new members. The barrier starts that much later.
- **Real processes:** The handover took 10 ms in 3 of 3 runs, and 2.3 s in one run on saturated CPUs (bug 285). The failover took 9.0 s.
- **Still open:** [Bug 285](bug-285-joint-version-without-generations.md).

## Safety

The imported generation may be stale. It counts only in the new set, because old members ignore it, and only in the joint configuration, because a joining member forgets at the final one (G2).

| The advance is in | Why a stale copy gets no grant in the joint configuration |
| --- | --- |
| The old or joint configuration, or follows an abort | It had a majority of the old set, which meets the knowing majority of that set. |
| The final configuration | It had a majority of the new set, which refuses the joint configuration. A member that has restarted since cannot import: the command names only incarnations that started before the final version was committed. |
