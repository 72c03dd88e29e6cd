# Pacing drains, and rebalancing a large fleet

## Problem

A rack's drain [by cell](remote-handovers.md) had a handover p99 of 0.26 to 0.5 s on 11 cores, against a target of 200 ms. Its 80 servers each start
a whole cell at once, so 2,000 handovers are in flight. Each needs a standby check, a release, an election and a lookup, and all of these wait in the same queues.

## Roofline

A server's volumes have 720 different standbys, so a batch shares few datagrams. The simulated drain adds about 3.5 packets per handover at the drained rack, whose
limit is 60,000 a second. 40,000 handovers thus take at least 2.3 s, and the time of each is the number in flight divided by that rate. Only a lower number in flight
lowers it. That has a price, because the servers then leave their common order, and share fewer datagrams at the standbys.

## Options

`acceptance/rack-drain`, simulated with seed 103. The duration is the time until 99% of the releases. Cores are means over the 14 s of the run.

| Batch size | Handover p99 (ms) | Duration (s) | Cores of acceptors and servers |
| --- | --- | --- | --- |
| A whole cell (`40861a1c`) | 221 | 3.3 | 4.0 |
| At most 24; 16; 8; 4 | 135; 82; 60; 41 | 5.3; 6.4; 8.4; over 11 | 5.5; 5.9; 6.5; 7.2 |
| By the queue delay, beginning with a 64th of the job | 89 | 7.6 | 6.3 |
| **By the queue delay, beginning with a whole cell** | 142 | 6.8 | 6.0 |
| The same, and small cells share a batch (kept) | 142 | 6.6 | 5.8 |

A fixed size, or a small first batch, would also slow the drain of one server in an idle fleet. The duration of a batch is no usable signal, because it includes the
application's stop and the timeouts of dead standbys. The queue delay of the requester's lookups includes neither. It does include a round trip to a distant zone, so the lower
bound on the size limits a job to about 64 batches.

These are runs of `machines/rack-drain` on real processes, shortened to 22 or 24 s. Several ran at a time on disjoint CPUs of one 32-core machine, and
all precede the sharing of batches. None lost a lease.

| Cores | Variant | Handover p99 (ms) | Late | Duration (s) | Unknown lookups (%) |
| --- | --- | --- | --- | --- | --- |
| 11 | `40861a1c` | 506, 423, 281 | 12, 0, 0 | 6.9, 3.5, 4.0 | 0.50, 0.06, 0.17 |
| | **Paced** | 123, 121, 107 | 0 | 7.0, 5.8, 5.9 | 0.35, 0.27, 0.01 |
| | Paced, with a small first batch | 109 | 0 | 11.4 | 2.1 |
| | A 32nd of the job, and pauses of 4 queue delays | 113 | 0 | 6.0 | 0.01 |
| 6 | `40861a1c` | 555, 1,755 | 0, 1,245 | 8.3, 13.5 | 2.0, 10.4 |
| | **Paced** | 215, 195 | 0 | 15.1, 15.7 | 10.3, 8.8 |
| | Paced, with a small first batch | 164 | 0 | 15.0 | 7.8 |
| | A 64th; a 32nd; a 16th, each with those pauses | 276; 284; 695 | 0; 0; 35 | 17.5; 15.8; 13.2 | 4.3; 9.8; 6.5 |
| | Whole cells, with pauses of 8 queue delays | 1,842 | 593 | 14.7 | 7.8 |

Three further runs on 6 cores, one each of `40861a1c` and two paced variants, reached the measurement's time limit before their end. Pauses gain nothing.

The final code was measured in the same way:

| Cores | Code | Handover p99 (ms) | Late | Duration (s) | Unknown lookups (%) |
| --- | --- | --- | --- | --- | --- |
| 11 | `40861a1c`, seed 191 | 256 | 0 | 3.0 | 0.07 |
| | Paced, seeds 191 to 193 | 161, 156, 111 | 0 | 8.2, 8.1, 4.9 | 0.50, 0.35, 0.04 |
| 6 | Paced, seed 194 | 242 | 104 | 15.5 | 8.8 |

## What remains

- Six cores are saturated throughout a drain, so its length is CPU time divided by cores, and lookups time out for that long. The p99 misses its target there in two of
  three runs, and one had late handovers. Smaller batches need more CPU time, and 15 s are already 90 core-seconds.
- With the same seed on 11 cores, more lookups were unknown with pacing in two of three pairs: 0.27 and 0.50% against 0.06 and 0.07%, and 0.01% against 0.17%.
- In three simulated runs the p99 fell from 169-221 to 122-142 ms, but the maximum rose from 262-385 to 558-695 ms. With seed 103, 284 leases stayed on the drained
  rack instead of 67. The cause was not traced. The real processes released about as many leases as before.

## Rebalancing with churn

`rebalance` looks up every volume with a standby, in pages of 4,096. A page waited for all its lookups, and a volume that had been deleted since the listing is looked
up for 2.5 s. The full fleet deletes 100 volumes a second, so nearly each of its 490 pages has one. A run now goes on while up to 1,024 holders are unlocated.

| Simulated `rack-return` with churn | Before | After |
| --- | --- | --- |
| 180,000 volumes, 9 deletions a second | Not done after 70 s | 40,088 moved; done after 59 s |
| 2 million volumes, 100 deletions a second | Not run | 39,107 moved; done after 59 s |

In the first, 99% of the moves took about 20 s. The rest is probably the timeout of 30 s for a volume that was deleted during its handover, and so has no successor. Deleted volumes
count as failures: 250 and 3,187 here. The simulator reads the standbys at no cost, whereas on virtual machines that took 35 s for 2 million volumes.
