# A timeout that follows the owner's delays

## Problem

A starved owner stayed suspended while its monitor withheld the report ([bug 721](../bugs/fixed/bug-721-unreported-owner-stays-suspended.md)). Its remedy, the hold-down, took seconds
to begin, and then gave a failover of 10 s for up to 43 s ([bug 885](../bugs/fixed/bug-885-hold-down-outlasts-load.md)).

## Options

| Design | After a stall | If the owner then dies |
| --- | --- | --- |
| Hold-downs (`a4764138`) | After a second of lateness or four incidents, all terms are renewed with plain requests, and the beacons stop. | 10 s |
| Fallback (`e4565c89`) | After two late beacons the owner falls back without a probe, with a horizon of four times the stall. | 10 s. The horizon limits only the owner's deadlines; the members ignore reports until the revocation. |
| **Adaptive timeout** (chosen, `aa745cba`) | The next beacon asks for a longer liveness lease. No term and no member is involved. | That timeout, at most 5 s |

The chosen design deletes the hold-down's state, its backoff, and the monitor's request to shed load. Two late beacons cost no speed, because the monitor
already withheld the report for the 3 s that the owner now asks for.

## Measurements

Every run is listed. The machine was shared, and the hypervisor withheld up to 41% of its time, so only large differences count. The first two designs had the prototype of
[bug 720](../bugs/fixed/bug-720-starved-host-collapses.md), and the last one its fix. No run had two holders or a stale answer.

**A starved host.** 100 of 400 servers share one CPU, of which they get 0.7 times their healthy use for 17 s. Frozen is the larger of the suspended and the vacant time.

| Design | Frozen volume-seconds | Leases lost |
| --- | --- | --- |
| `880b39fd`, without the fix of bug 720 | 120,128 | 12,423 |
| Hold-downs | 159,438; 58,075; 50,038 | 8,829; 2,236; 531 |
| Fallback | 3,375; 8,102; 17,063 | 0; 583; 856 |
| Adaptive timeout, first version, without F15 | 1,264 | 0 |
| **With F15** (`c2166e1c`) | 27; 49,714 (with 24 to 34% steal time); 233 | 0; 2,165; 309 |
| The same, with four acceptors on that CPU | 7,007 | 774 |

**A tighter limit.** Plain leases need about 0.15 cores there. These runs do not show what F15 gains by itself, because their limits and steal times differ.

| Design | Cores | Frozen volume-seconds | Leases lost |
| --- | --- | --- | --- |
| Plain leases | 0.18; 0.15 | 0; 35,624 | 0; 13,292 |
| Fallback | 0.18 | 118,014 | 27,050 |
| Adaptive timeout without F15 | 0.20; 0.18; 0.18; 0.14 | 1,189; 120,710; 243,087; 304,814 | 0; 13,858; 20,609; 28,417 |
| With F15 | 0.15; 0.15 | 1,182; 66,266 | 0; 10,286 |

**A rack's failure on saturated CPUs.** 50 of 284 servers lose power, with all processes on three CPUs. No run lost a healthy lease, or had over 28 suspended volume-seconds.

| Design | Freeze p50 (ms) | Freeze p99 (ms) |
| --- | --- | --- |
| Hold-downs | 1,170; 8,468; 1,069 | 10,015; 10,295; 9,817 |
| Fallback | 8,924; 8,436; 1,108 | 10,197; 9,907; 9,688 |
| **Adaptive timeout** (the last run with F15) | 1,395; 1,185; 902 | 3,598; 1,361; 2,885 |

The p99 of about 3 s fits `timing.StarvationPeriod`, which two beacons that are 21 ms late start. A period in proportion to the delay was not measured.

## Why a longer timeout is safe

The monitor's timer follows the newest beacon, and the owner keeps the longest lease. So no beacon's timeout may end before an earlier one's, which is why it falls
only as fast as time passes. The gap before another monitor lasts until that end.

A restarted monitor may get only a delayed beacon from before the timeout rose, while the owner relies on its predecessor's longer lease. It therefore reports nobody
for the longest timeout, 5 s, after its start. A monitor of `d0ca6e42` lacks that rule, so the beacon has a new kind, which it does not answer. A new server with only old
acceptors stays in a fallback; the runbook upgrades the acceptors first. Two alternatives keep it fast there, and were rejected:

- A flag in the reply permits longer timeouts. A rollback of the monitor with one delayed beacon then gives two primaries.
- The old field holds the longest timeout, and a new one the actual. Every change of the monitor then needs a gap of 5 s.

## Unreported lapses

A starved owner waits for the CPU twice per beacon: to send it, and to read the reply. So it lapses at delays of 170 ms, but is reported only at 350 ms. Each such lapse cost
a flagged beacon, probes, usually a fallback, a round to all members and a revocation, just when CPU time was short.

Now a reply continues the old liveness lease (F15) if three conditions hold:

1. It has the same stamp as the last reply, so its sender has remembered every report since.
2. It names no report after the lease's start.
3. The owner has flagged no beacon since. The report of a flagged beacon can follow any reply, whereas that of another one waits for the timeout of the newest.

For the third, a lapse alone is no longer a risk. The owner flags its beacons only after one has been unanswered for a third of the timeout. That removes the second
round trip for which [an earlier decision](failover-moving-terms.md) rejected the rule.

## What failed

- **Four times any delay.** One pause before a crash raised the p99 of `scenarios/failover/server.yaml` from 556 to 605 ms. A single delay now counts once.
- **A horizon of the whole timeout from the start of a fallback.** The late replies of a paused monitor prolonged its owners' fallbacks, and a rack that failed in that time took
  9 s (`rack.yaml`). The horizon now grows with the fallback's duration.
- **Fewer beacons after late replies.** That relieves no CPU of the owner, so only its own late beacons lengthen the period.
