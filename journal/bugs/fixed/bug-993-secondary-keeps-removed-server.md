# Bug 993: a secondary kept a removed server, and later waited for it

- **Found by:** an independent tester (a model).
- **How it showed:** After a `remove-copy`, a former secondary became primary. It kept a wiped copy in the replica set, so a restart of the cell froze the volume. After a move of its directory, it waited for good.
- **Cause:** Only a primary removed servers from `state.Servers`. `Term.hasLostMember` and `Copy.hasNoOriginal` took the removed server for that of a member.
- **Fix:** When the primary tests its session, as `Term.WaitForPeers` does, a secondary with a removed peer asks its peers for their IDs. It forgets the removed ones if those IDs are the other members.
- **A first version failed** in 4 of 6 concurrent runs of the reproduction: `WaitForPeers` could test the sessions before the advance that removed the member. It now tests them afterwards.
- **Rejected:** A statement of the primary that the set is complete. The copies call `SetPeers` at different times, and may have different names for a server.
- **Test:** `TestSecondaryForgetsRemovedPeerOnceItIsNoMember` in `replica`, with a mutant.
- **Cost:** One call to each peer after a removal. If a peer takes more than half of the peer timeout, or `SetPeers` comes later, the next test repeats it within one lease duration.
