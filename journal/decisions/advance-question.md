# A waiting VM asks the standby in advance

## The problem

With batched reports, a simulated pod has its new holders within 10 ms of each other, but the VMs learned of them 40 to 69 ms later, because pushes yield to the takeover.
The full fleet on 32 saturated cores needed 2.3 to 3.1 s from the grant to the VM at p99.

A trace of the VM processes showed three causes. Each is descheduled for up to 480 ms in the takeover, and then [throttled itself](../bugs/fixed/bug-970-own-pause-throttles-lookups.md).
Its 720 questions to the new holders need 11 round trips of growing credit. And `WaitForHolder` built a whole `Watcher`, with two maps, for each volume.

## Options

| Option | Verdict |
| --- | --- |
| Pushes that do not yield | Failed [earlier](pushes-to-watches.md#what-failed) behind bottlenecks. |
| The member's push is the answer | The fewest datagrams, but a member knows neither the grant nor the service address. It needs new safety rules. Not built. |
| The members pass the questions on | 20 members and 720 standbys make as many pairs as 20 clients do. Not built. |
| The client asks the standby during the failover timeout | Chosen. |
| The same, with a flag for a longer retention | The prototype. One retention for all questions is simpler, and a full table now drops its oldest request. |
| No second question after a push that names the asked standby | One run, no visible gain. Dropped. |
| No advance question while requests queue for 25 ms | Kept. On the full fleet the questions had delayed the grants by 250 ms. Its own gain is within the noise. |

## Safety

A kept question is the same as one that the network has delayed: the standby confirms only a valid term, after the question, with its nonce. The time left counts from the
question's arrival, which is no earlier than the send time to which the client adds it. Two mutants move that instant each way.

An acceptor of `d0ca6e42` ignores the flag, and the client then waits for the push. A standby of that release keeps the question for 300 ms and counts from its answer, which only makes
the answer run out earlier. An old client never sets the flag. This was checked by reading, not by a mixed run.

A ticket lets a reader only ask that server, and any reader already gets one for each holder. The change is in the other direction: a client accepts a server credential's confirmation
only from a candidate, and the first standby is now one. A server that breaks the protocol can therefore mislead `WaitForHolder` before it has won, where it had to wait for the
next handover. P6 already assumes that servers follow the protocol, and the manual's list of what such a server can do names the case.

## Results

Simulator: a pod of 800 servers with 400,000 volumes loses a rack. Times are p99 in ms.

| Case | Grant to VM | Freeze |
| --- | --- | --- |
| Without the question, seed 51 | 69 | 517 |
| With it, seeds 901, 902 and 903 | Under 1 | 385, 448, 370 |
| With 30 times the lookups from the fault on, seed 901 | 1 | 385 |
| VMs that only watch, seed 901, without and with that surge | 60, 60 | 441, 443 |

The full fleet on 32 saturated cores, three seeds each. The rows also differ in other changes, and the machine was shared.

| Build | Freeze p99 (ms) |
| --- | --- |
| Before | 3,546, 4,232, 2,899 |
| The question, the cheaper `WaitForHolder`, shedding and the adaptive timeout | 2,849, 2,073, 1,859 |
| The same with four beacon slots | 1,710, 1,697, 1,790 |
| With bug 970 fixed and the limit of 25 ms, under `perf` | 2,262, 1,420, 2,990 |
| That without the question, and without `perf` | 1,803, 1,334, 2,295 |

So the question gains nothing on saturated CPUs, and the target of 1.5 s is missed. The machine is 92% busy before the fault, and the freeze lasts until it has worked off the takeover.
A VM process that is descheduled for longer than the failover timeout must also discard the answers in its socket (F10): 4 to 23% of them in a pod on 6 cores.

## No regression of the freeze on the same host

Six later runs had a freeze p99 of 2.2 to 3.4 s, against the 1.7 s above. So the builds ran alternately on 32 cores: `fast-rack-power-loss.yaml` at full scale, shortened to 15 s with the fault at 8 s.
"Earlier" is the build that gave 1.7 s, `ba44ece8` with four slots. "Reverted" is `2b56f9e4` without the limit of 25 ms and without `767e6719`, the change to the [monitor thread's wake-ups](runtime-monitor-wake-ups.md).
Seeds 8105 and 8106 ran in a second virtual machine. Times are in ms. The last column is how long the virtual CPUs waited for the host in the whole run, including its start.

| Seed | Build | Grant p50, p99 | Grant to VM p50, p99 | Freeze p50, p99 | Suspensions | Suspended volume-seconds | CPU wait (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | Earlier | 1,463, 2,266 | 672, 5,026 | 2,248, 6,219 | 9,005 | 2,773 | 251 |
| 8101 | `2b56f9e4` | 836, 1,425 | 1,153, 2,914 | 1,989, 3,509 | 168,515 | 36,434 | 103 |
| 8102 | Earlier | 1,095, 2,486 | 686, 2,273 | 2,043, 3,316 | 2,952 | 210 | 167 |
| 8102 | `2b56f9e4` | 762, 1,675 | 1,208, 2,302 | 1,981, 3,029 | 18,896 | 2,491 | 216 |
| 8103 | Earlier | 596, 1,802 | 802, 2,410 | 1,596, 3,028 | 5,126 | 1,997 | 45 |
| 8103 | `2b56f9e4` | 689, 1,446 | 941, 2,395 | 1,651, 3,131 | 15,968 | 2,356 | 70 |
| 8105 | `2b56f9e4` | 800, 1,551 | 1,079, 2,404 | 1,894, 3,192 | 10,569 | 1,149 | 203 |
| 8105 | Reverted | 1,005, 1,939 | 911, 5,327 | 2,048, 6,236 | 7,215 | 725 | 109 |
| 8106 | `2b56f9e4` | 875, 1,687 | 779, 3,149 | 2,056, 3,885 | 9,409 | 1,479 | 33 |
| 8106 | Reverted | 889, 2,054 | 808, 2,408 | 1,735, 3,283 | 6,516 | 701 | 26 |

With seed 8104 the host was overloaded, and neither `2b56f9e4` nor the reverted build reached time 0.

The earlier build needs 3.0 s or more here too, so its 1.7 s depended on the host. The freeze shows no clear difference between the builds, and the code stays as it is. Two results remain unexplained:

- `2b56f9e4` had more suspensions in all five pairs, and more suspended time. The earlier build has also had 5,696 and 14,771 volume-seconds, in its runs of 1.7 s.
- With seed 8101, `2b56f9e4` lost one healthy lease: a term was suspended 0.8 s after the fault, and did not resume. The other nine runs lost none. It resembles [bug 512](../bugs/open/bug-512-failover-on-saturated-cpus.md), but was not traced.
