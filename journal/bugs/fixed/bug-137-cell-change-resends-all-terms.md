# Bug 137: a change of most members lost the leases of a large holder

- **Found by:** an independent tester (a model).
- **How it showed:** With all five members replaced, 6,225 of 10,000 leases expired at 45 ms each way, and most of 80,000 at 2 ms.
- **Cause:** The base round trip of the new members was unknown (bug 128). Each step of the change also sent every term to every member again, within the time that the term had left.
- **Fix:** Terms stay attached at the members that remain. Their support starts from nothing, and attempts are still accepted anew. Replacing five members takes 5 entries per term instead of 15, and the last step none.
- **Tests:** `TestChangeOfCellSendsTermsOnlyToNewMembers`, `TestTermThatNewMembersLackIsNotRenewed`.
- **Cost:** None.

## Left open by the first design: very large holders

Each new member must get every term within the time that it has left, 7 s by default. With all five members replaced, 10,000 terms at
45 ms each way and 40,000 at 10 ms now lose none. Of 80,000 at 2 ms, 20,261 expired in one run on four busy cores, instead of 61,141.
By arithmetic, 1 Mbit/s carries about 10,000 terms of 17 bytes to five members in that time. Removing the bound needs a step in which the
new members get the terms before their votes count. `TestChangeOfCellKeepsManyLeasesOnNarrowLink` marks it.

## Final fix

The controller replaces one member per cell and wave, so the members that have the terms are a majority of both sets. The test in `test/protocol` now replaces its members in that way.
See [the decision](../../decisions/map-consensus.md), and `TestChangesLoseNoLease` in `internal/membership/controller`.
