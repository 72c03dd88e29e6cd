# Watches learn of a new holder by a push from the cell

## The problem

With fast failover a dead rack's volumes have new holders after about 550 ms, but in the prototype watches named them only after 3.1 s. There were three causes.

1. Only the old holder notified its watchers. If it was dead, they waited for a relay's report to show it absent: up to one renewal interval, or 4.75 s if the relay had died too.
2. A new watch waited at the cell only after its question to the named holder had timed out. A client sends 100 unanswered datagrams a second, so the
   questions to 80 dead holders took 800 ms to leave, and those to their successors queued behind them.
3. Acceptors postponed their pushes until a burst of acceptances had ended, for up to 1 s. A draining holder postponed its notifications for 700 ms.

## Options

Only the last was built. The figures of the others are estimates, for 60,000 lookup clients.

| Option | Verdict |
| --- | --- |
| Relays broadcast a monitor's report, and watchers then wait at the cell | One server's failure costs 64,000 datagrams, and so does each false report. The relay may be in the dead rack. Drains would still need notifications. |
| The holder deposits its watchers with its record | A holder that fails just after a confirmation has not deposited it. A holder that cannot reach the cell never can. |
| Acceptors give the watchers to the new holder, which notifies them | It needs the fewest datagrams, 3 per pair in place of 6. But a client takes a holder's address and ticket only from an acceptor, and the lease layer's replies would grow tenfold. |
| Watchers wait at the cell, and renew that at each member every 10 s to detect restarts | 168,000 datagrams a second, more than the whole fleet sends. |
| Watchers wait at two members, renew every 10 minutes, and learn of restarts from the relay's log | Chosen. The renewals are at most 5,600 datagrams a second. The log already has positions, mirrors and the detection of gaps. |

A push is only a hint. An answer needs a question, because the holder's time left must count from an instant on the watcher's clock.

Two members in different racks survive any rack's failure and the loss of one datagram. A third would add half again to the pushes.

## What each change gains

All figures are simulated, with one seed unless the row says otherwise. Rows build on each other. The *delay* lasts from the grant until a VM's answer.
The small pod has 160 servers and 0.5% loss, and loses a rack of 16. A *new watch* begins 200 ms after the failure, as `WaitForHolder` does.

| Change | Its own gain |
| --- | --- |
| Standing waits, a wait with a watch's first locate, a priority for pushed holders, and no postponement in bursts (not measured apart) | A pod of 800 loses a rack: delay p99 179 ms for old watches and 207 ms for new ones. The prototype had about 2.5 s on real processes. |
| A candidate answers a denied question after its grant | Small pod, new watches: p90 73 to 56 ms. The p99 stayed at 200 ms, because it was lost datagrams. One question in six had been denied. |
| Pushes and their questions are repeated early at any size | Small pod: p99 200 to 118 ms for new watches, and 60 to 43 ms for old ones. |
| A new watch asks a second member after 750 ms | One of 182,390 takeovers of the full fleet had a delay of 1.9 s. A trace in which the only member misses the propose now takes under 1 s. That run was not repeated. |

`flapping-rack-fail-back` hands 8,000 leases back through one rack's bottleneck, and is the reason for the former delay of 700 ms. It has no margin: the former code failed three of four other seeds.

| Change | Late handovers with seeds 1, 2, 3, 4 and 105 |
| --- | --- |
| The former code | 43, 1,036, 369, 0, 0 |
| Pushes without any delay | 596, 1,479, 210, 590, 344 |
| They wait while the new owner reports a backlog | 169, 1,011, 130, 234, 352 |
| A server's wait ends when it wins, so it gets no push for its later release | 34, 422, 0, 0, 0 |

Seed 105 then still had 38 late grants. After a partition had healed, pushes and registrations added an eighth to the rack's queue, and 38 terms expired 14 ms before their renewal was
acknowledged. Pushes now also wait for a backlogged watcher, and registrations follow a confirmation after a renewal interval in place of 250 ms. These two were not measured apart.
The lease layer's part was [bug 573](../bugs/fixed/bug-573-renewal-overtakes-release.md): a step renewed the group of those terms before their releases had left, so their records outlived them by 6.4 s.

## Results

| Case | Delay p50, p99 (ms) | Freeze p99 (ms) |
| --- | --- | --- |
| `failover/server`, with a push interval of 20 ms | 20, 52 | 535 |
| The full fleet loses a rack with its pod's relay and two acceptors: old watches | 68, 179 | 691 |
| The same: new watches | 80, 195 | 727 |
| A pod of 800 with 60,000 datagrams a second per rack and a round trip of 2.5 ms: new watches | 135, 280 | 817 |
| A pod of 800 real processes on one busy machine, two runs: new watches | Median 210 to 280 | 909, 965 |

In the simulated `steady`, whose churn causes the pushes, the fleet sends 2.9% more datagrams and uses 2.1% more CPU time.

## What failed

- **Acceptors that do not yield after their lease backlog.** The median delay in a pod of 800 fell from 92 to 8 ms, but the freeze p99 did not change (716 and 724 ms), and
  `flapping-rack-fail-back` had 97 late handovers. The 50 ms stay.
- **Fewer hedges and repeats for new watches.** With one client per VM and the bottleneck above, 2,400 clients that begin their watches in the same instant fill every rack's queue for 700 ms. Asking one further
  member at a time, and no early repeats, saved 17% of the VMs' datagrams, and the freeze p99 stayed at 3.5 s. Both were dropped. With 30 VMs per client, a pod of 800 has a delay p99 of 406 ms.
