# Bug 285: a joint version can be in force before its joining members have the generations

- **Found by:** a developer (a model). It is what remains of [bug 281](bug-281-handover-after-joint-version.md).
- **How it shows:** Joining members are a majority of a new set, and a primary stops before it has fetched the joint version. A standby that wins between the push and the copy
  gets the lease with its next attempt, after about 2.4 s. Without the copy, the volume is frozen until `map apply` is resumed, reaches `copy`, or the change is aborted.
- **Cause:** The copy into the joint configuration follows the push. Only `map apply` made it, in one attempt.
- **Fixed in part:** Every command that first pushes a joint version copies in the same pass, so `map push` and `key deny` do. Each further pass repeats the calls that failed, or that a concurrent commit prevented,
  until the condition of the step `copy` holds. While it does not, `map apply` also makes passes during the barrier's wait. The [safety argument](bug-281-handover-after-joint-version.md#safety) is unchanged:
  it permits a stale import at any time of the joint version, and each attempt reads the store after the incarnations.
- **Tests of that part:** `TestFirstPushOfJointVersionCopiesGenerations`, `TestFailedJointCopyIsRetriedDuringBarrierWait`, `TestJointCopyRetriesDoNotShortenBarrierWait`.
- **Real processes:** One run each, with 100 volumes whose primary was killed. After `map push` or `key deny`, none had failed over in 25 s; now all do in about 9 s. After failed exports the failover took 20.1 s, and now 8.9 s.
- **Cost:** By reasoning: a `map push` or `key deny` that starts a change returns one copy later. While the copy is incomplete, each pass waits for the timeouts of its calls, so the barrier and its wait can end later.
- **Open until the final fix:** The interval between the push and the copy, which grows with the number of volumes; a command that is interrupted in it; and a failed call of `map push` or `key deny`, which do not wait for the copy to complete.
  A candidate could ask members without a generation again during its attempt, which would remove the 2.4 s.
  A copy during `probe` would cover most cases, but needs exports and imports for a configuration that the acceptors do not have yet. A candidate cannot rely on the old set alone, which misses advances in the final configuration.
  Joining members could fetch the generations themselves, but cannot read the store to show that no final version precedes their start. None of these was built.
- **Test:** `TestHandoverBetweenJointPushAndImport` is expected to fail.

## Final fix

A joint cell grants once a majority of the old set knows the generation (G3), so nothing has to be copied first; see [the decision](../../decisions/generation-recovery.md).
Test: `TestJointCellGrantsBeforeJoiningMembersRecover`.
