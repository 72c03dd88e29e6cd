# Bug 746: a watch is late if both members at which it waits are down (open)

- **Found by:** an independent tester (a model).
- **How it shows:** With two of five members down, 9 to 17 of 1,000 reports of a new holder took over 1 s, and up to 4.2 s. Without a fault, two reports can be 4.5 s apart, and not 3 s.
- **Cause:** `selectWaitMembers` selects two members, and the client does not learn of their failure. The gap is `computeOverdueDelay`, which follows each direct confirmation.
- **Tried:** Waiting at a reserve too, so that the three members intersect every majority. That passed for all ten pairs of failed members, for half as many registrations and pushes again.
  It was withdrawn, because `scenarios/slow-links.yaml` then had one late handover with its seed, and none with 15 others. In that trace a holder releases 21 ms after the standby's link of 16 kbit/s has
  recovered. The standby has a majority of promises within 26 ms, but sends its propose to the third member only 1 s later. That looks like the channel's recovery from a long queue
  ([bug 57](bug-57-narrow-links.md)), which the changed datagrams only exposed; the blocking rule was not identified.
- **Test:** `TestWatchIsPromptWithBothWaitMembersDown` marks the first case.
