# Narrower excuses, and random schedules with transitions

**Problem.** A review found excuses in the checker and the audit that no promise grants. The random schedules had at least three racks, round trips of a few
milliseconds, no moves and only forced drains. Suspended time counted against no promise.

## The excuses

| Excuse | Now | Result |
| --- | --- | --- |
| An interrupted rival | It is named after bug 60. Only another server's grant meets the later limit. That limit is 3.8 s only after a delay on the rival's own paths, within a lease duration. | One new failure in 9,500 schedules, filed under bug 61. The checker sees no messages, so it still cannot tell whether the rival proposed. |
| A lost monitor | It is counted, and named after bug 518. The acceptor must have failed before the suspension. | Without it, 2 of about 2,400 schedules fail. The history does not name the monitor. |
| The audit's median failover | Each takeover must come within 1 s, and the median within 600 ms. The acceptors' metrics and the fault list give the documented exceptions, which are counted. | Bug 1080. |
| 2% of ended terms after a stall | None. | None ended in five runs. |
| Slow writes | Removed earlier, with bug 612. | |
| A delayed trial that passes | It is void too. The first trial without a delay decides. | Two delayed passes end the test, so that a late host only doubles its duration. |
| Acceptor state on a tmpfs | Only the histories are there. | |
| Marks without an upper bound | Those of bugs 56, 57, 58, 63 and 125 have one. Most others mark a single lease or already had a timeout. | Bug 574 has no bound: its record lasts as long as the mass change, 18 s in the test. One case of bug 63 loses 50 of 300 contests. |
| One mark for all schedules of a bug | Each file has its own. | Two had passed unnoticed. |

A reduced schedule often fails with fewer than one seed in ten. A strict mark on it would fail CI after any change of the datagrams, and a search over 100 seeds took 10 s and could still miss.
Those schedules therefore have intermittent marks.

## Suspended time

The time from a suspension to the next valid holder counts against P4 while the holder has a prompt quorum. A term that is still suspended 1 s after an outage has ended counts against P7.
A suspension without an outage has only the limit of 5 s, because it would otherwise count as a lost lease in every measurement on saturated CPUs.

## Transitions

`random --transitions` draws pods of one to three racks, round trips of up to 100 ms, moves and the product's drain. It is a separate option, so the other samples keep their schedules.
The history records each move, and the checker follows the volume through its cells. The first 5,000 schedules showed bugs 1081, 1082 and 1083. [Bug 518](../bugs/open/bug-518-failover-coincidences.md) lists the rest.
