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
