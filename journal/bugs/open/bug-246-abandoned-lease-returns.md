# Bug 246: an abandoned or expired lease returned to its holder after a majority had restarted (partly open)

- **Found by:** two independent testers (models).
- **How it showed:** A server abandoned 40 volumes while three of five members were down. After their restart wait it won all 40
  again, before a waiting standby with a higher rank. A first fix, a flag in the prepares after an expiry, missed the cases below.
- **Cause:** Only the members knew the last holder (S3). A release cannot tell them again: an abandoned term has none, and an outage
  can outlast it.
- **Fix:** However a term ends, its server's prepares carry its token, and a member records that term as it would from a release.
  The server stops once a majority has reported a successor ([bug 293](../fixed/bug-293-earlier-holder-loses-rank.md)), or the term's records have expired and a majority votes, so it has its rank again after another server's term.
  For 3 s after its restart wait, a member promises nothing to a last holder behind a live standby, which may keep its attempt that long.
- **Tests:** `test/protocol/restart_order_test.go`, from `TestLastHolderYieldsToStandbyAfterMajorityRestart` on, and `TestReleaserYieldsIfCellRestartsDuringHandover`.
- **Cost:** After an outage of a majority that ends the terms, volumes with a live standby move to it. A sole candidate is not delayed.
  In the simulator, a standby that crashes as the restart wait ends delays the last holder by 0.9 s instead of 0.5 s, and a live one
  that cannot win by up to 3 s. By reasoning: a prepare with a token has up to 10 more bytes, and each end of a term allocates a timer.
  A server keeps the state of an expired volume, and its heartbeats to the cell, for 10.1 s by default, or until a majority votes.
  It keeps that of a released volume without a claim only while no majority votes.
- **Regressions:** bugs [292](../fixed/bug-292-try-yields-to-retrying-standby.md) and [293](../fixed/bug-293-earlier-holder-loses-rank.md).
- **Limit:** The token is in the server's memory, so a restarted server competes by rank.

| Case | Why the flag was not enough |
| --- | --- |
| A member missed the handover before the abandoned term. | The repeated release of the earlier term overrode the flag. Tokens order the two terms. |
| A releaser won again after an outage of the whole cell of 25 s or more. | A release set no flag. |
| The last holder polled `TryAcquire`. | `mustYield` ignored the flag. |
| The standby needed more than 400 ms. | The members that kept running had promised both waiters, so one restarted member's turn decided. |
| The standby got a lower token than a holder with a minimum above 4.5e15. | The flag raised no floor. |

## What remains

On saturated CPUs, the last holder still wins volumes of a mass takeover. These counts are from concurrent runs of both builds with 20,000 or 60,000 volumes:

| The takeover took | With the flag | Now |
| --- | --- | --- |
| Up to 3.5 s | 0, 0, 124, 742, 4,900, 5,940 | 0, 0, 0, 3, 591, 1,370 |
| 6 to 22 s | 30% to 47% | 28% to 47% |

P4 needs the last holder's turn after 3 s. Before then, a stall above 0.6 s makes the standby look silent, or give its attempt up.
Either puts it behind the last holder. A fix would have to keep its position without letting
a standby that cannot win starve the others. `TestLastHolderYieldsWhileRestartedMembersStall` marks this.

## Rejected prototypes

After a restart wait, a member postponed its promise to the last holder by up to 3 s in more cases:

| It also waits | Seeds of the marked test that pass, of 100 |
| --- | --- |
| Beside a waiter whose attempt has failed | 0 |
| Beside any other waiter, even a silent one | 0 |
| Always | 100 |

So the deciding member lists no other waiter at that time, just as for a volume without a standby.
The last rule freezes each such volume for up to 3 s more after an outage of a majority. It fails `TestSoleLastHolderWinsAtEndOfRestartWait` and
`TestLastHolderDoesNotWaitForStandbyThatFailsInRestartWait`. None of the rules ran on saturated CPUs.
