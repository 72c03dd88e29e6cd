# Bug 137: a change of most members lost the leases of a large holder

- **Found by:** an independent tester (a model).
- **How it showed:** With all five members replaced, 6,225 of 10,000 leases expired at 45 ms each way, and most of 80,000 at 2 ms.
- **Cause:** The base round trip of the new members was unknown (bug 128). Each step of the change also sent every term to every member again, within the time that the term had left.
- **Fix:** Terms stay attached at the members that remain. Their support starts from nothing, and attempts are still accepted anew. Replacing five members takes 5 entries per term instead of 15, and the last step none.
- **Tests:** `TestChangeOfCellSendsTermsOnlyToNewMembers`, `TestTermThatNewMembersLackIsNotRenewed`.
- **Cost:** None. A bound remains, because a new member must get each term: about 17 bytes, within the lease duration less one interval.
