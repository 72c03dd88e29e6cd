# Bug 257: after a skipped `copy`, one acceptor's crash froze volumes

- **Found by:** an independent tester (a model). A regression of the first fix for [bug 249](bug-249-copy-on-narrow-link.md).
- **How it showed:** One of three members, or two of five, were replaced. The primary and one remaining member then failed, and the standby won 0 of 100 volumes. A released volume could also make a later change wait for a dead member.
- **Cause:** The step was skipped if a bare majority of the new set kept its generations, so no member was spare.
- **Fix:** Every change copies.
- **Test:** `TestReplacementOfMinorityLeavesSpareKnowingMembers`. It replaces the test and the mutant of the skip.
- **Cost:** The replacement of one member transfers all generations of its cells.
