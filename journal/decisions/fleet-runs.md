# The second engine on real machines

## Problem

The engine was designed in the calibrated simulator. These runs went from 15 to 71, 201 and 1,000 machines; [The measurements](../checks/measurements.md) have their figures.

## What they showed

- **A drain sits at the edge of P5.** Of five drains on 15 machines, two had late handovers (1 and 138). The 17 on 1,000 machines were all in one cell, and went to two
  standbys. We did not profile those machines.
- **1 s leases are bound by packets.** A server has about 32 acceptors, so the fleet sends 768,000 datagrams a second, and the tunnels need 150 cores for them. On 201 machines
  that alone took 2.5 of an acceptor's 3 cores; 1.2 million leases were lost and did not return. On 1,000, most servers kept theirs, and those on a few acceptors' machines of one pod did not.
  Fewer acceptors per server is the change to try.
- **A restart right after a drain lost leases**, on real processes only. The drained host stopped before its releases reached the reserves, its acceptor stopped with it, and the new
  holders had no tombstone to forward, because a push has room for few. A blocked holder now asks for them. In nine further runs the first loss came only after all nodes restarted.
- **The independent check found two late grants under one-way loss**: a push counted as proof that requests arrive, and a group renewed an expired term's record. With the fixes, the same
  runs had 7 late handovers instead of 41, and no late grant instead of 115. It also saw grants take 7.5 s under 5% loss after a majority's pause, once; that is not traced.

## Tried

| Change | Result | Kept |
| --- | --- | --- |
| Probes share wake-ups | `rack-failure` on 4 cores, ten machines: the servers' CPU falls from 1.66 to 1.50 cores. The lag does not change. | Yes |
| Causal markers pass through the acceptors | All 850 pairs of terms inside the clocks' error bound were settled on 1,000 machines. | Yes |
| A late peer gets no repeated heartbeats, empty probes or repeated prepares, and one small lookup datagram at a time | `narrow-lookups` loses no lease instead of 328. Without the last part it loses 400. | Yes |
| About 25 other variants of those rules | Nearly all fail `narrow-lookups`, a fixed random schedule, a limit for unknown answers or `overload-lookups`. The last has 0.67 to 0.87 of its peak between seeds anyway, against a limit of 0.8. The kept variant was selected on the tests' seeds, and is not shown to be better on others. | No |
| Three tick slots for 1 s leases | 18,205 leases lost instead of 7,131, in a small simulated fleet at 75% of its bottleneck | No |
| Balancing rack pairs by their active majority | Simulated lag p99 304 instead of 315 ms, but the busiest acceptor has 1.33 times the mean of the records | No |

Wrong guess: that wake-ups for probes set the lag on 4 cores.

## Failing random schedules

These failed at `f8bda4a`: `volease-bench random --first-seed N --count 1`, with `--dense` from 300000000. Each is listed under the main cause in its trace; many have a second.
[contention.md](contention.md#second-pass) has the corrections and the later sample.

| Cause | Broke | Count | Corrected | Seeds |
| --- | --- | --- | --- | --- |
| Candidates with delays of 0.6 to 12 s block members in turn | P4, P5 | 11 | No | 200808253 207409833 207423955 207703069 207751318 207902059 207948127 207951480 305301104 306707634 307005977 |
| Another owner's record blocks members that a short term needs after a further fault | P7 | 9 | No | 201908490 202104897 202208335 207338529 207536450 305501208 305900272 306807676 307005109 |
| Slow members fill the window, and a request to a timely one waits (N4) | P4, P5 | 8 | In the channel | 207550533 207623416 300006847 305100135 305101443 305602644 306501090 306800391 |
| Members give turns at different times or in different orders | P4, P5 | 8 | Outside bursts | 201617026 201707842 201814978 202112127 207400633 305101255 306001360 306708237 |
| A contested term starts with under 1.3 s on a long path with jitter | P7 | 5 | No | 201415807 202312997 305102215 307001632 307008937 |
| A backlog of 600 volumes delays a step, a prepare or a standby check; not traced further | P5, P7 | 4 | No | 200700895 207418297 207717425 207916439 |
| Two wiped members refuse to vote, and the checker counts them | P7 | 4 | No | 200900531 207450308 207705734 207815286 |
| A ballot inherits the expiry of its owner's released record | P4 | 4 | Yes | 200804689 305300068 305702302 306800163 |
| An exhausted attempt ignores its promises | P5 | 4 | Yes | 200913329 305900797 306300963 306803797 |
| A map fetch is dropped, or outlasts its fault | P5, P7 | 4 | Yes | 201511301 201616161 300006947 305302507 |
| A candidate with a minority keeps a needed member | P5 | 4 | Partly | 202307087 305701427 306604474 306705598 |
| The standby has not yet recovered from a fault that is over | P5 | 3 | No | 207526107 305901795 306500923 |
| A path carries steps, but not a release | P4 | 2 | Without congestion | 307000475 307006055 |
| The releaser does not yield | P5 | 2 | Partly | 305500900 306907973 |
| A failed holder's record blocks a needed member (R1) | P5 | 2 | No | 201605491 305500114 |
| Withdrawals displace the tombstone that a blocked holder needs | P7 | 1 | No | 207929351 |
| A new member's refusal is final | P5 | 1 | Yes | 306901852 |
