# Evidence for beginning, keeping and finishing a wave

A joint cell needs both majorities, and nobody knows the servers' paths to a joining member before the cell is joint ([bug 713](../bugs/fixed/bug-713-wave-that-holder-cannot-follow.md)).

| Option | Assessment |
| --- | --- |
| A version in which the servers only probe the joining member | An earlier release had it. It needs a map format and upgraded servers. Not built. |
| The staying members must be a majority for every holder | Chosen. No lease then depends on the joining member at the start. |
| The same for every standby | Rejected. A census does not name a standby's cells, and a standby that misses two members but reaches the joining one would stop the change for good (`TestServersThatLoseNothingDoNotStopChange`). |
| Abort as soon as a process reports no new majority | Rejected. Every process reports that until the joining member has answered it, and the report covers all its cells. |
| Abort if the report lasts two heartbeats, and the censuses confirm it for that cell | Chosen. The simulated standby is blocked for about 10 s in four minutes, against 121 s before. |
| Store the retry time in the map | It changes the format. Each controller instead remembers the cause that it has seen itself. |

Path reports now delay a wave, which [an earlier decision](path-reports.md) had ruled out so that a read-only credential could not stop repairs. They count only if a working member would leave,
so they still cannot.

## The margin of the drain

M6 needs a majority of the old members. The controller also waited for a fourth of five, without a limit, so that the change would tolerate one undetected rollback.
A move away from a pod with two failed acceptors therefore stalled until one was excluded ([bug 751](../bugs/fixed/bug-751-move-needs-more-than-majority.md)).
No rule keeps that margin without one of the two. The controller now waits four restart waits for it, at most until the wave's timeout, which covers a short outage.
