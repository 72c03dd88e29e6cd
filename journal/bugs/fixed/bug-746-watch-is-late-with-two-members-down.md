# Bug 746: a watch is late if both members at which it waits are down

- **Found by:** an independent tester (a model).
- **How it showed:** With two of five members down, 9 to 17 of 1,000 reports of a new holder took over 1 s, and up to 4.2 s. Without a fault, two reports can be 4.5 s apart, and not 3 s.
- **Cause:** `selectWaitMembers` selects two members, and the client does not learn of their failure. The gap is `computeOverdueDelay`, which follows each direct confirmation.
- **Fix:** A watch also waits at a reserve, so that its three members intersect every majority. A member pushes no renewal to such a wait ([bug 1064](bug-1064-old-watcher-misses-push.md)), because another has accepted
  the propose. A reserve thus stays silent in a takeover's burst (R12). The gap of 4.5 s between two reports without a change is `computeOverdueDelay`, and is unchanged.
- **Tried:** The same with pushes for renewals cost half as many pushes again, and `scenarios/slow-links.yaml` then had one late handover with its seed. The standby sent its propose to
  the third member 1 s late, after its link had recovered ([bug 57](../open/bug-57-narrow-links.md)). That does not occur with this fix, and the blocking rule was not identified.
- **Tests:** `TestWatchIsPromptWithAnyTwoMembersDown` and `TestRenewalIsNotPushedToStandingWait`.
- **Cost:** Half as many waits and registrations again. The simulated `rack-with-watches` has 1.7% more datagrams. An acceptor of `d0ca6e42` also pushes renewals.
  The saturated drain of [bug 56](../open/bug-56-rack-drain-overload.md) has 70% more late handovers, and loses no lease.

An independent tester (a model) found that last cost. These are the means of `TestDrainOnSaturatedCoresHandsOverInTime` with the seeds 11 to 22, 34 and 41:

| Variant | Late handovers | Range |
|---|---|---|
| Before the fix | 991 | 16 to 3,290 |
| With the fix | 1,731 | 152 to 2,825 |
| No reserve | 1,007 | 67 to 2,923 |
| The reserve gets registrations, but keeps no wait | 1,614 | 599 to 2,685 |
| The reserve pushes 500 ms later | 1,747 | 671 to 2,885 |

The cost thus comes from the registrations, not from the pushes. They already have the lowest priority, and about 95% of them precede the drain's first push.
Omitting the reserve's registration after a change of holder changed no count on six seeds. How the earlier ones delay the handovers was not identified.
