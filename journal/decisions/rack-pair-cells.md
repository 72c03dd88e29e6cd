# Cells by pair of racks

## Problem

With random cells, a standby that takes over 55 volumes from a failed rack talks to all 18 surviving acceptors of its pod. A pod of 800 servers
has 13,000 such (standby, acceptor) pairs, and each needs its own datagrams. If all volumes of two racks share a cell, there are at most 3,600.

The cell is a hash of the ID, and stored IDs must keep their cells. So `GenerateVolumeID` searches for an ID that hashes to the intended cell.

## Which cell

Load of the busiest acceptor over the mean: in steady state, and in the takeover of the worst rack. One map each, with 2 acceptors per rack unless stated.

| Racks | Random cell per pair, as a hash of the names gives | Pair index modulo the cell count | **Least squares** |
| --- | --- | --- | --- |
| 2, with 10 acceptors each | 4.00, 4.00 | 4.00, 4.00 | 1.00, 1.00 |
| 3, with 6 acceptors each | 3.60, 3.60 | 2.40, 3.60 | 1.20, 1.50 |
| 10 equal | 1.42, 2.67 | 1.16, 2.22 | 1.07, 1.78 |
| 100 equal | 1.35, 5.66 | 1.09, 4.90 | 1.09, 2.45 |
| 80 servers and 6 of 40 | 1.35, 2.80 | 1.24, 2.00 | 1.35, 1.87 |
| 80 and 9 of 10 | 1.63, 3.25 | 1.48, 2.75 | 1.22, 2.75 |
| Two each of 80, 60, 40, 20, 10 | 1.50, 2.90 | 1.36, 2.59 | 1.28, 2.12 |
| 2 of 80 and 8 of 5 | 2.42, 3.69 | 2.54, 3.49 | 2.31, 3.38 |

The first two rows gain from giving a pair several cells when there are fewer pairs than cells, which only the last column does. Over 40 maps of 10 equal
racks its means are 1.11 and, over all racks, 1.50; 9 cells on 20 acceptors cannot be below 1.33.

Simulated annealing (200 passes, three noise levels) was better on some maps and worse on others. Weighing the steady state four times
gave 1.07 and 1.65, and a cubic cost for the takeover 1.13 and 1.46. None was kept.

## Costs

- The map has no rack sizes, so two dominant racks load one cell (last row). Locations that name only the pod give random cells.
- A rack without an acceptor is unknown to the map. Its volumes get random cells, because a hash of a few unknown racks is the first column.
- The table follows the map, so a new rack can give a pair a second cell for its later volumes.
- An ID takes one SHA-256 per cell of its home: 5.2 µs with 20 cells, against 0.8 µs (`go test ./internal/membership/placement -bench VolumeID`, on a loaded
  machine). The search increments the random part instead of reading it again, so it also ends with a constant source. Two million IDs take 10 core-seconds,
  and the launcher now uses all cores for them.
- The first ID of a home builds the table: 0.2 ms for 10 racks, 55 ms for 100, and 3.5 s at the limit of 4,096 cells.

[bottleneck.md](bottleneck.md) has the gain: on real machines, the handover p99 of a rack's drain fell from 11.0 to 2.3 s (one run each).
