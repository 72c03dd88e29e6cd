# Recording a history and judging it

## Problem

Every lookup must be checked and the history must survive `kill -9`, but the full fleet has
667,000 deadline extensions and 667,000 watch observations per second, on a machine whose whole
CPU target is 4 cores. A line per event would be about 130 MB/s of JSON, and a buffered writer
loses exactly the records that matter: the last deadline before a crash.

## Recording

| Option | Why not, or result |
| --- | --- |
| A `write` per batch of events | Not built. A system call on the event loop before each deadline becomes visible. |
| An append-only log of every event in a shared mapping | Not built. 160 million records in the 120 s rolling restart, nearly all saying nothing new. |
| Slots that are overwritten in a shared mapping | Chosen. 9 ns per deadline, 27 ns per observation, 70 ns per appended lookup (`BenchmarkRecording`, on a loaded machine). |

Two facts make the slots lossless for the checks. Only the last deadline and the last passed write
check of a term can break a promise. And a term is an interval, so equal answers all touch it exactly
if the earliest return and the latest call do. The token is part of "equal", so a holder that loses and
regains a lease starts a new slot. One case is left: two terms with the same server and token. It is counted in
the report instead of being assumed away.

Deadlines are recorded on the holder's clock and converted when the history is read. The first
design converted them when recording, which is wrong as soon as a `clock_rate` event or a pause with a stopped
clock falls between the renewal and the deadline: exactly the runs in which an overlap is expected.

The heap form has the same encoding, so the simulator tests the decoder that process mode uses.
Recording, decoding and judging a one-volume run takes 85 us.

## Judging

Terms and candidacies are grouped by a counting sort, and workers take batches of volumes or of
lookups. "Has a quorum" is a set of intervals per (server, cell), computed once. Decoding and judging
2 million volumes with 40 million watch observations and 2 million lookups takes 2.7 s on a shared
32-core machine (`BenchmarkCheckTwoMillionVolumes`).

The specification leaves some things open. These are the choices:

- **A release that may not have arrived.** Read literally, `grant_in_5s` starts at the release, but a holder
  that releases behind a partition leaves records that nobody may overwrite. The 5 s then start at its last deadline.
- **How long a holder must have been healthy.** "At the moment of expiry" blames the product for a
  partition that healed 1 ms earlier. "For the whole lease" excuses a holder that ignores a healed network for 9 s. The
  window was 3 s at first, for fear that 10% loss on a bare majority would defeat fewer retransmissions. A review found that
  lenient, and it is now 1 s, or half a shorter lease. The runs on 1,000 machines were judged with 3 s; the last ones on 22 and 201 pass with either.
- **"Must still be won" at 250 ms** has no limit in the specification. Without one the check could not fail, so it is 15 s.
- **Freeze for every volume.** Zipf lookups never ask for most volumes, so the director has VMs watch those that
  a fault may hit. Takeovers that still go unseen are counted. That count exposed a real bug: in the retry storm, 912 of
  20,129 takeovers were never seen, because a lookup round with overlapping callers never asked the new holder again.

## Wrong guesses

- An abandoned term was excused only if its server was no candidate at the deadline. A server that asked again in
  between was blamed for a lost lease. Any withdrawal during the term now excuses it.
- The first fix required a candidacy from the start of the term. Packed histories round candidacies up by
  0.5 ms, so a fast first grant would have been excused for ever. The test is now for a withdrawal.
- Random schedules showed that a third candidate that dies in mid-proposal blocks a handover for one first grant,
  by R1. The exception for it was silent at first; the report now counts each use.
- That exception covered any third candidate that was not partitioned from the whole cell. One that cannot exchange packets with a
  majority gets no promises, so it now excuses one first grant or nothing. Whether it really proposed is still unknown to the checker.
- Merged "unknown" observations were taken to be evenly spaced. Under a flapping partition that placed answers from two outages in the healthy
  second between them: 0.40% instead of 0.001%. They now merge only while they are evenly spaced.
