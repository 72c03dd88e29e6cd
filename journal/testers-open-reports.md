# Reports of an independent tester (a model) at `eb34a8e`

## After a plain `map apply`, a two-copy volume can lose its failover (CONFIRMED; regression of bug 137's fix, 3802c4f)

**Promise:** G2 ("holders send one to each member that is unknown or behind"), and so P4 and promise 22. **Severity: high** (frozen until the dead copy returns or an override; no fault but the primary's death; `status` is ok beforehand). Never released.

**Steps.** 20 holders with 10 `WithReplica` volumes each, and one standby. `map apply` replaces three members. More than a lease later the holders are killed. At 0d2edd3:
2 s leases, joiners 45 ms away: **40 of 200 volumes never get a holder**. 10 s leases, only the admin host 100 ms from the joiners: 20 of 200. Without delay: 0. At 3802c4f^ with 45 ms: 0.

**Cause.** The last step of a change makes the generation unknown at all joined members (and a shrink at all members). `Proposer.SetMap` sends one renewal
to the attached members. A member that does not have that map version yet answers `RefusalNotVoting`. `handleRefusal` then sets `answered` and relies on
"a term is sent again when the member answers its group's renewal as a voter". But `Renewer.repair` sends only *unattached* terms, and these now stay attached.
So the generation is never sent again in that term, and the standby has no knowing majority.

**Fix idea.** When a member refuses a held term that has a Replica, detach it there; or keep no attachments for such terms.


**It is a race,** so one pass does not clear it. With 45 ms and three joiners it showed in 3 of 4 runs (0d2edd3, eb34a8e), and with five in 1 of 3; with one joiner in 0 of 1.
At 3802c4f^: 0 of 4. Without delay: 0 of 2.
