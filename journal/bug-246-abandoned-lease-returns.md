# Bug 246: an abandoned or expired lease returned to its holder after a majority had restarted (partly open)

- **Found by:** an independent tester (a model).
- **How it showed:** A server abandoned 40 volumes while three of five members were down. After their restart wait it won all 40
  again, before a waiting standby with a higher rank.
- **Cause:** Only the members knew the last holder (S3). A release cannot tell them again: an abandoned term has none, and an outage
  can outlast it.
- **Fix:** After an expiry, the server's prepares carry `FlagLastHolder`. A member that knows no last term orders that waiter as the
  last holder. The server drops the flag once the term's records have expired and a majority votes, so it has its rank again
  after another server's term. `FlagDemoted` would also have counted at members that know a later term, and sent proposes to the reserves.
- **Tests:** `TestLastHolderYieldsToStandbyAfterMajorityRestart`, `TestSoleLastHolderWinsAtEndOfRestartWait`,
  `TestEarlierHolderKeepsItsRankAfterAnotherTerm`.
- **Cost:** After an outage of a majority that ends the terms, volumes with a live standby move to it. A sole candidate is not delayed.
  A server keeps the state of an expired volume, and its heartbeats to the cell, for 10.1 s by default, or until a majority votes.
  Each volume takes one more pointer; a prepare has the same size.
- **Limit:** The flag is in the server's memory, so a restarted server competes by rank.

## What remains

A second tester found these cases on real processes. Their causes are from reading, and no fix has been tried. `TestFailedReleaserYieldsAfterLongOutageOfCell` marks the third.

| Case | Cause |
| --- | --- |
| With 20,000 volumes and three of five members restarted, the last holder wins 551 to 4,917 back. One that polls `TryAcquire` wins some too. | The two other members have promised both waiters, so it needs only one restarted member's turn. `mustYield` ignores the flag. |
| A member missed the handover before the abandoned term: up to 40 of 40 return. | The repeated release of the earlier term sets `lastTerm`, and the flag counts only without one. The prepare could carry the token. |
| A releaser wins again after an outage of the whole cell of 25 s or more. | A release sets no flag. |

The fix has one more cost. If a holder with a minimum token above 4.5e15 abandons its lease and the whole cell restarts, the standby now wins with a lower token,
as [guarantees.md](../docs/guarantees.md#fencing-tokens) allows if every voter has forgotten. A flagged prepare could raise the volume's floor.
