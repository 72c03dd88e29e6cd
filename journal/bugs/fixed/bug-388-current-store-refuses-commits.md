# Bug 388: a current store refuses emergency commits

- **Found by:** an independent tester (a model), as a regression of the fix of [bug 345](../fixed/bug-345-lagging-cell-verifies-stale-store.md).
- **How it shows:** One acceptor with an old keyring, in a pod that is otherwise down, stops `key deny`. With etcd, `map abort` and `map apply --off` refuse after the new members have failed in the
  joint version, and 0 of 30 volumes are held. `--store-is-current` ends both refusals, but no message named it.
- **Cause:** A commit needs the confirmation of every cell. Without it, other keys, or a joint version that may have been completed, count against the store.
- **Fix:** The refusal, the advice of `map apply` and the runbooks name the flag and its condition. The refusals stay, so the bug is open.
- **Test:** `internal/node/acceptornode`, expected to fail: `TestOtherKeyringInFailedPodDoesNotStopCommit`. `TestOldMembersDoNotVerifyJointVersion` requires the refusal of the abort.

## What the first design left open

Two relaxations were rejected by reasoning. Ignoring other keys once one cell confirms the store lets a lagging cell disable the check of [bug 191](../fixed/bug-191-listed-acceptor-with-other-keys.md):
a refused key does not show which side has missed the rotation. Aborting with the old members alone gives two primaries from an etcd snapshot of the joint version,
because the old members answer the same if the new ones have completed the change and are partitioned.

## Final fix

A commit needs only a majority of the enrolled acceptors, and an abort needs nothing else (M3, M6).
See [the decision](../../decisions/map-consensus.md), and `TestChangeIsAbortedBeforeLeasesExpireIfNewSetLosesMajority` in `internal/membership/controller`.
