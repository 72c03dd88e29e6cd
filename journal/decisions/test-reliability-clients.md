# Chance failures in the tests of the client, the agent and the transport

A developer (a model) read these tests and ran them repeatedly: several copies on 5 CPUs, shuffled, with and without `-race -short`,
with `GOMAXPROCS` 2 and 32, and mostly with pauses of 20 to 200 ms. *Overload* means 9 or more copies at once. No product code changed.

## Changes

| Test | Failed | Cause | Change |
| --- | --- | --- | --- |
| `TestReadsContinueWhileWritesAreRepeatedWithoutSecondary` | 1 of 9 runs, in overload | SIGSTOP acts later than it is sent, so the secondary can still apply the write. | `testenv.Process.Pause` waits until all threads have stopped. |
| `TestNoDatagramMissesASleepingLoop` | 5 of 85, with pauses of up to 300 ms | The loop rightly drops a datagram that has waited for 200 ms, and the test sends none again. | The transport's tests default to a stopped clock: 0 of 123. |
| Root package, a dozen tests | 3 of 7 in overload, 11 of 27 with pauses of up to 450 ms | Mostly a new term of a 2 s lease that ended after a delay of 0.7 s. | Leases of 4 s. The test of `ListLeases` runs alone, like the other bulk tests. |
| `TestLeaseMovesAfterDeadlineWhenRenewalStops` | 1 of those 27 | It sent no keep-alive during `Acquire`, and a client whose keep-alive has lapsed does not compete. | It sends them. |
| `TestStaleCopyWinsOnlyAfterResynchronization` | 1 of 20 | The 2 s lease ended before the first write. | Leases of 4 s in `replica` and its example. |
| `TestAccess/bad_requests` | 2 of 6 in overload | Its requests outlasted the keep-alive timeout. | Keep-alives in the background. |
| `TestHandover/default_receive_limit` | 2 of 6 in overload | Four large calls shared one timeout of 30 s. | Each has its own. |
| `TestTransferNeedsStandby` | By reading | `HasStandby` needs one member, and a majority can deny the check. | It waits for a majority. |
| `TestClients/C_example` | By reading | It assumed that two pipes are read in the order of their writes. | The old primary writes to a file. |
| `TestExitProof`, two subtests | By reading | With `-race`, the exit of `release-exited` took 1 s of the 2.5 s. | The delay ends at the grant. The command must succeed at once after the child's exit. |
| `SIGTERM with a confirmation` | By reading | It had to act within one deadline of a 3 s lease. | Moved to `TestHandover`, which has 10 s leases. |
| `TestWriteOfDeadVM...`, `test/replicas` | By reading | A socket's file exists before it listens. | They wait for a connection. |
| `TestEveryAcceptedTaskRunsInOrderWithAFreshInstant` | By reading | It hung if the queue filled before a delayed submitter had warmed up. | A refusal also ends the warm-up. |

The longer leases add about 35 s to each run of the root package, and up to 10 s to the other two.

## Runs after the changes

| Package | Runs | Failures |
| --- | --- | --- |
| Root, without the test of CPU-bound goroutines | 19 | 0 |
| That test's three cases with 1 s leases and no allocation | 18 | 0 |
| `replica` with 4 s leases | 39 | 0 |
| `examples/replicated-volume`, `internal/node/acceptornode` | 43 each | 0 |
| `internal/frontend/agent/e2e` | 22, and 2 of `TestFullAgentRestarts` | 0 |
| `test/replicas` | 16 | 0 |
| `voleasetest`, `test/snippets`, `internal/frontend/agent`, `internal/node/control` | 17 or 18 each | 0 |
| `internal/`: `transport`, `lookup`, `timer`, `clock`, `connlimit`, `loopback`, `statuspage`, `monitoring` | 8 each | 0 |

## What a slow host can still fail

These depend on a timeout of the product or on a bound that is the test's subject, and are unchanged.

| Tests | Limit | Seen |
| --- | --- | --- |
| `TestDeadHolderDoesNotHideOthersInBatch`, `TestLeaseIsWonAndKeptAmongCPUBoundGoroutines` | A new term of a 1 s lease survives about 350 ms. | The first in 6 of 27 runs with pauses of up to 450 ms; both in overload |
| Transfers and drains | A standby has 300 ms to confirm. | 1 of 17 with such pauses |
| Tests of `volease run` | A new term of a 3 s lease survives about 500 ms. | 1 of 17 with such pauses |
| Single lookups, watches and key checks | They give up after 550 ms to 3 s. | With such pauses, and in overload |
| `TestProvenExitReleasesLeases`, `TestAbsentClient` | Handovers within 2.5 and 2 s | 3 and 1 of 6 in overload |
| `TestFullAgentRestarts` | It waits 30 s for all grants. | It passed with little margin beside three busy loops and builds on 5 CPUs. |

Not explained: with `-race`, 2 processors and many clusters in one process, overload delayed tests by tens of seconds and ended leases of 4 s.
The [polling workers](saturated-scheduler.md) of many loops may add to that load. At half the load, runs with and without them passed alike.

## Second pass: fast failover and replica sets

The same method on 8 CPUs, with 5 to 7 packages at once, pauses of 50 to 450 ms of all processes of a test, and 250 ms added to each `fsync`.
The product was wrong twice: bugs [580](../bugs/fixed/bug-580-abandoned-request-ends-session.md) and [581](../bugs/fixed/bug-581-polling-start-preempted.md).

| Test | Failed | Cause | Change |
| --- | --- | --- | --- |
| Suspensions in `replica` and the root package | 7 of about 90 runs, without pauses | Until its first tick, a term is renewed only at the active majority (R12). The test stopped the monitor, one of those two, and the reserve's record ran out during the partition. | They wait for a renewal at all members. Their failover timeout is 1 s, so that only the partition causes a lapse. |
| The same | 1 of 3, with pauses and `-race` | After a hold-down the term was still plain, and no partition suspended it. | They wait for the state `monitored`, for longer than the other tests run. |
| `TestFastFailoverOnRealProcesses` | 3 of 6 with pauses or overload | Two late beacons postpone a report by 3 s (F13), and those of one case counted for another. | Each case has its own cluster, and is a timed trial. |
| `TestLeaseIsWonAndKeptAmongCPUBoundGoroutines`, `TestDeadHolderDoesNotHideOthersInBatch` | The first in 2 of 4 in overload | Leases of 1 s | Timed trials |
| `TestHungServerStallsFioForLessThanLease` | 1 of 2 with long pauses, and with slow syncs | The secondary had exceeded the peer timeout before the primary hung. Slow syncs lengthen the failover. | It checks that both copies are current and monitored, keeps them in memory, and is a timed trial. |
| `TestSlowLinkKeepsSecondaryCurrent` | 1 of 3, while syncs took 200 ms | Its peer timeout of 500 ms covers the syncs. | Copies in memory, and a timed trial |
| `TestNoWriteIsLostOrFailsDuringSuspensions`, the two reads through a former primary | The first in 1 of 2 with long pauses | The primary was in a hold-down. | They wait until it is monitored. The reads have leases of 10 s. |
| `TestCopyDoesNotConfirmItself` | 3 in overload | Only the first failed ping was logged, and it had timed out. | The product logs the error of the last call with each failed confirmation. |
| Two tests of slow secondaries | 1 in overload | Their schedule left 250 ms. | All their times are four times as long. |
| `TestSlowDisksAcknowledgeWrites` | By reading | A real sync above 100 ms could hand over before the test expected it. | The standby competes only once it is current. |

### Timed trials

A promise about time assumes a bound on delay, which a shared host can exceed. `testenv.DelayMonitor` has one sleeping thread per CPU. A violation fails
the test unless one of them woke later than the promise allows, 20 or 50 ms, during that trial. A new trial then runs, and one of six must pass. No limit has changed.
The cost: on a host that is always late, a defect that shows only in some trials can pass. The simulations check the same promises without this exception.

### The start of the polling workers

Each sample is a process with 2 processors, an event loop and 64 new CPU-bound goroutines; 6 to 9 ran at once on 8 CPUs.

| Version | Samples | More than 500 ms late |
| --- | --- | --- |
| Before | 748 | 1 |
| Checks resume the start | 2,294 | 4, all in `metrics.Read`. The resumption ended 5 further delays within 290 ms. |
| And an early call of `metrics.Read` | 3,043 | 2: the check was preempted while it held the loop's mutex, as in [bug 53](../bugs/open/bug-53-saturated-scheduler.md). |

### Polling in a process with many loops

`replica` with `-race` has about 150 loops. With 11 or 12 test processes on 8 CPUs, it ran side by side with different limits on the polling loops. The limit is now 2.

| Limit | Duration | Failed tests |
| --- | --- | --- |
| 16 | Over 110 s, twice | At least 6 and 8 |
| 4 | 100 s | 5 |
| 2 | 92 and 96 s | 3 and 1 |
| No polling | 85 s | 1 |

### What did not help

In such overload, `replica` with `-race` still loses new terms, whose contested first grant is 1 s. Spacing the starts of its clusters by 125 ms,
or a fifth of the garbage collections, did not change the scheduler's latencies: at most 230 to 340 ms on 2 CPUs, where it passed. Each of the 25 mutants with real deadlines was detected in all of 30 or more runs.

## Third pass: the agent

The product was wrong twice: [bug 59](../bugs/open/bug-59-short-first-grant.md) on large servers, and [bug 670](../bugs/fixed/bug-670-agent-closes-listener-twice.md). No existing test has changed.
These runs of `internal/frontend/agent/e2e` followed both fixes, on 8 CPUs, with and without `-race -short`. CI runs two packages on as many. A *stall* is a real-time thread that occupies each CPU every 1 to 4 s.

| Load | Runs | Failures |
| --- | --- | --- |
| 2 or 3 copies | 10 | 0 |
| 5 copies with `-race` | 5 | 0 |
| 4 copies, stalls of up to 300 ms | 8 | 0 |
| 4 copies, stalls of up to 600 ms | 8 | 1: `volease run` lost a new term of a 3 s lease. |
| `TestFullAgentRestarts`, once with stalls of up to 600 ms | 2, and 5 of the case in bug 59 | 0. Every term kept at least 1.6 s. |

With 2 or 3 copies, no call of `WaitUntil` or `WaitForExit` used more than 44% of its timeout, and the longest ones wait for timers of the product.
Fast takeovers took at most 515 ms of the 1.5 s allowed. `TestProvenExitReleasesLeases` with `-race` took about 200 ms of 2.5 s at most. With 5 or 6 copies it reaches
that limit, and once failed: its processes lacked CPU time, although no sleeping thread woke late enough to void the trial.
