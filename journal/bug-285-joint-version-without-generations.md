# Bug 285: a joint version can be in force before its joining members have the generations (open)

- **Found by:** a developer (a model). It is what remains of [bug 281](bug-281-handover-after-joint-version.md).
- **How it shows:** Joining members are a majority of a new set, and a primary stops before it has fetched the joint version. A standby that wins between the push and the copy
  gets the lease with its next attempt, after about 2.4 s. Without the copy, the volume is frozen until `map apply` is resumed, reaches `copy`, or the change is aborted.
- **Cause:** Only `map apply` copies generations into the joint configuration, in one attempt after the push. That attempt is missing if the command is interrupted there, a call fails, another version is committed meanwhile,
  or `map push` or `key deny` puts the joint version in force. With very many volumes it can take longer than a handover may.
- **Not fixed:** A candidate could ask members without a generation again during its attempt, which would remove the 2.4 s.
  A copy during `probe` would cover most cases, but needs exports and imports for a configuration that the acceptors do not have yet. A candidate cannot rely on the old set alone, which misses advances in the final configuration.
  Joining members could fetch the generations themselves, but cannot read the store to show that no final version precedes their start. None of these was built.
- **Test:** `TestHandoverBetweenJointPushAndImport` is expected to fail.
