# Short hold-downs, and failed racks under overload

## Problem

One pod on 13 machines with 4 cores had a freeze p99 of 2.5 to 9.5 s. The runs below logged every report, late beacon and change of state, and `/proc/stat` ten times a second.

## Causes

| Slow volumes | Cause | Change |
| --- | --- | --- |
| All, on some machines | The hypervisor withheld 60 to 75% of the time of several machines, which were 15% busy. Their servers were rightly plain. | None. The figures now state the steal time. |
| 8 servers of 80, by 1 s | Two other racks were late, so one monitor reported nobody. | A rack that falls silent as a whole is reported despite an overload elsewhere. |
| Servers that had held down in the warm-up | A hold-down and its rejoining took 16 to 171 s, and a monitor asked all its owners for one. | A hold-down is a fallback with a horizon of 8 to 43 s. Only late owners are asked. |
| Servers whose monitor had paused 1 s earlier | A fallback lasted 1 s after the last risk, also if its horizon had passed. Seed 11 of `scenarios/failover/rack.yaml` is the limit of this kind: the monitor's pause overlaps the rack's partition. | A fallback ends at its horizon. |

Two false reports came while 13 of 57 and 16 of 81 owners were late, just below the threshold of a quarter. Failed racks no longer depend on that threshold, so it is now an eighth. Shedding still needs a quarter.

[The check on machines](../checks/fast-failover-on-machines.md#answers) has the freezes. The changes were not measured one by one.

## The full fleet on 32 cores

Both rows have the changes above, except the threshold of an eighth, and ran alternately. The host withheld 437 CPU seconds from the first run of the first row.

| Variant | Freeze p99 (ms) | Healthy leases lost | Cores of acceptors and servers |
| --- | --- | --- | --- |
| All acceptors are members | 6,422; 8,342; 2,932 | 17; 0; 2 | 18.7; 17.7; 22.0 |
| Half are spares, and so the monitors | 1,564; 1,552; 1,421 | 0; 0; 1 | 17.4; 17.1; 17.5 |

With spares, each monitor has about nine owners of a rack instead of four, so nearly every failed rack is recognized as one. All 80 reports were on time in those runs, and the takeover then lacked CPU time.
No lease was lost to a false report after the warm-up. The lost ones were suspended in a later burst while they were moving, or needed a slow member ([bug 543](../bugs/fixed/bug-543-unreported-lapse-ends-new-terms.md)).
