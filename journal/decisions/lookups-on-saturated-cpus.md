# Lookups on saturated CPUs

## A retry storm outlasts its cause

In `retry-storm`, VMs offer 149,000 lookups a second for 35 s, and retry each unknown answer up to 50 times. On 3 or 4 cores, lookups had not recovered 16 s after the surge.

An iteration of the event loop started up to 1,024 lookups, but handled 64 datagrams. The replies waited in the client's own socket, so they counted as late and returned no credit, and
their lookups timed out. A profile of the eight VM processes in the surge, with the option that reads again, has 35% in timers, 16% in starting lookups, 26% in the load generator, and 10% in sending and receiving.

The runs are on real processes. Other work shared the machine's caches, and a datagram cost about 120 us. Each figure is one run, so the comparison is weak.

| Option | Cores | Seed | Unknown outside the surge | Healthy leases lost |
| --- | --- | --- | --- | --- |
| `4ef5e91` | 4 | 11 | 47% | 0 |
| No change in the loop | 4 | 11 | 42% | 0 |
| `4ef5e91` | 3 | 12 | 38% | 0 |
| Read again for up to 20 ms before the tasks and timers of an iteration | 3 | 11 | 31% | 14 |
| Skip the lookup tasks while lookup datagrams are queued, for up to 50 ms | 3 | 11 | 22% | 3 |
| The same for up to 300 ms | 3 | 11; 12 | 7.5%; 18% | 0; 21 |

The last is commit `942754a`, which was reverted. It misses the target, and three of the four runs that favor replies lost leases. The likely cause is that clients which
read their replies keep more credit, and so load the servers more ([58](../bugs/open/bug-58-full-fleet-overload.md)). That is not traced, and the unchanged loop was not run on 3 cores.

At `40861a1c` with [paced drains](drain-pacing.md), one run on 3 cores had 42% unknown answers outside the surge, 3 late handovers and no lost lease.

### Roofline

The targets of 2 s and 0.1% are missed. A lookup costs its client about 7 us, and the VM processes get 0.95 of the 3 cores, so they can finish at most 135,000 a second. That is less than the offered
load without any retry. The excess stays in the VMs' retry queues, up to 2 million lookups, and answering those takes 15 s. Refusing lookups early was rejected on paper: each refusal causes 50 more
calls, which together cost more than an answer.

## Unknown answers after a rack fails

The cause is the rack with the pod's relay. Every watcher then asks every holder directly, which is 37,000 exchanges in `rack-failure`, and had 550 ms for it before its next answer was due.
Yet the holders have moved to the next relay 500 ms before the watchers began to ask.

| `rack-failure`, simulated on 3.2 shared cores | Unknown |
| --- | --- |
| The relay is in another rack | 0.004% |
| The relay fails: seeds 2 and 3 | 1.7%, 1.2% |
| Holders are spread over the three relay candidates | 0.60% |
| Watchers ask as soon as the holders have moved, and have 1,050 ms: seeds 2 and 3 | 0.020%, 0.008% |

The last is kept. Spreading triples the reports, and the share of racks whose failure has this cost.

On 8 real cores, with the relay in the failed rack, 1.05% were unknown before this change (seed 23), and 0.19% and 0.084% after it (seeds 23 and 22).

The exchanges themselves remain, and need 7 core-seconds at 100 us per wake-up. On 4 real cores the takeover saturates the CPUs anyway: without the relay's failure, 2.6% of all answers
were unknown, and 3.2% with `4ef5e91`. Only a move of the terms from one relay's log to the next would avoid the exchanges. That needs new safety rules, and was not built.

## Locates in a retry storm

Counting the state of each call at its timeout showed that [locates starved](../bugs/fixed/bug-971-questions-starve-locates.md). The runs are a shortened `retry-storm`, with half the surge for 22 s, on 6 cores
of a busy machine, where an attempt cost its client 14 us. With the whole surge, no variant that was tried recovered there: the VM processes got CPU time for about 200,000 attempts a second.

| Order of a call's locate | Unknown with a healthy holder, one run each | Answers a second in `overload-lookups` |
| --- | --- | --- |
| After all questions | 20% | 7,128 and 8,254 |
| Before them | 8% | 389 |
| In turn with them | 19% | 4,878 and 4,795 |
| In turn, and no hedge while the locate is queued | 22% | Not run |
| In turn, and first once the call is late, if answers are timely | 12% | 4,186 and 4,728 |
| After them, and first once the call is late, if answers are timely (kept) | 16% | 7,433 and 7,597 |

Three alternating pairs compare `880b39fd` with `523e9430`, which also sheds old requests and has the benchmark's cheaper load generator.

| Build | Unknown with a healthy holder | The same outside the surge | Recovery after the surge |
| --- | --- | --- | --- |
| Before | 33, 41 and 42% | 25, 27 and 31% | Over 6 s in each |
| After | 16, 22 and 16% | 0.004, 2.5 and 0.4% | 3, 6 and 3 s |

The target of 2 s is missed. The returning rack saturates the CPUs 4 s before the end of the surge, and the retries from then on remain to be answered. No run lost a lease. The last one with the
new build had one handover of 1.1 s, to a server that had just restarted; it was not traced.
