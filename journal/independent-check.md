# Independent check

The simulator, the harness and the checker were written together with the protocol, and share its assumptions.
`test/audit` was written from the promises and the manual alone, without reading that code.

```sh
go test -tags long ./test/audit -v                      # 2.5 minutes; needs ip, nft and unshare
go test -tags long ./test/audit -v -seed 2 -lease 10s -record-directory /tmp/audit-2
```

A second run with the same `-record-directory` judges the stored record again.

## Method

Seven acceptors, six Go servers, two agents with HTTP clients, two read-only VM clients, four `volease run` loops and a
`volease lookup` loop run in one private network namespace, each node on its own address. There are 3,000 volumes with two or
three candidates, 4 s leases, about 50 releases and transfers and 5,000 lookups per second, and 4,000 watches. Ten rounds
come in seeded order: crashes, pauses, an isolated rack, one-way cuts with 8% loss, servers that cannot reach each other, a dead
agent and a dead agent client, a restart of five acceptors, a split, rapid short faults, and a replacement of two acceptors with a
drain. A key rotation runs through the first rounds.

Each client writes what it sent and got back, with `CLOCK_BOOTTIME` read before and after the call, so a pause can only widen
an interval. `Config.Harness` is not used. The test does not know the cells: a node has a quorum while it is healthy and at most
two acceptors are faulty.

## Promises

| Source | Promise | Check |
| --- | --- | --- |
| P1, `agent.md`, `run.md` | Terms do not overlap. A crashed holder counts until its deadline, an agent's client until the later form of it. | P1 overlap |
| P2 | No validity check passes after another server's grant. | P2 stops first |
| P3 | Restarted acceptors do not vote for one lease. | P3 restart wait |
| P3, `go-api.md` | `IsValid` holds until the deadline and never returns; the token is constant; the deadline never decreases. `volease lookup` exits with 0 or 3. | API contract |
| P4 | A candidate with a quorum waits at most 5 s. | P4 grant |
| P5, `drain` | Another candidate holds within 1 s of a release. | P5 release |
| P6 | Lookups and watches of all three interfaces name a server and token that held during the call. | P6 stale answer |
| P6 | "Unknown" is not a way out: at most 1% per client and 0.1% in all while it can reach a holder. | unknown share |
| P7, `operations.md` | A holder with a quorum for the last 1 s keeps its lease, also in a map change and a key rotation. | P7 lost lease |
| `guarantees.md` | Tokens rise, except across the restart of a majority, and always exceed `WithMinToken`. | token order, minimum token |
| `go-api.md` | The target of a transfer wins. A lookup gives up in time. | transfer target, lookup timeout |
| `go-api.md` | A watch reports every renewal interval, with a recent `AskedAt`. | watch interval |

Not checked here: P8, clock drift, delay and replay on links, gRPC, keep-alive timeouts of the Go API, forced changes and the
guard's kill cases. A cut-off client can still fetch maps over TCP.

`TestEveryCheckCanFail` corrupts a small record for each check. Three mutated builds also failed the real run:

| Mutation | Violations |
| --- | --- |
| Deadlines 10% late; `MinToken` ignored | P1 5,099, P2 1,498, P6 9,343; minimum token 58 |
| No restart wait; any candidate confirms a lookup | P3 14,337, P1 3; P6 139,023 |
| A turn of 6 s for some volumes; no renewal for others | P4 421, P5 213; P7 1,447 |

## Findings

Fourteen runs with seeds 1 to 6, two of them with 10 s leases, on a shared 32-core machine with load averages of 60 to 3,000. Each judged
about 22,000 terms and 900,000 answers. None had a violation of P1, P2, P3, P6, P7, token order or the API contract, and none of P4 except through
the test's own error below. Handovers took 1.7 ms at the median in the quietest run.

These checks still fail at times, and their limits were left alone:

| Check | Observed | Probable cause |
| --- | --- | --- |
| P5 release | One handover in 7,624 took 1.07 s, with 10 s leases. | 8% loss, and a standby that had asked 0.2 s before. |
| transfer target, lookup timeout | One transfer in 3,167, and 21 lookups of up to 3 s, in that same run. | A load average of 300; not repeated. |

| Finding | Cause | Outcome |
| --- | --- | --- |
| Watches were silent for up to 8 s at a 1.2 s interval, and kept showing the old holder. | Their lookups share one window, in which a dead holder kept a slot for 160 ms. A release notice also restarted the wait. | Fixed: a late lookup reports "unknown" once per interval. |
| With that alone, 3.5% of the reports on healthy holders were "unknown". | The same queue. | Reduced to 0.4% to 0.9% overall: a silent holder takes no slot. |
| Seed 1 kept failing "unknown share" for watches, at 1.02% to 1.3% of one client's reports. | We blamed the queue of watch lookups, and changed its window twice without effect. The check was wrong: 1,914 of 1,922 such answers concerned the term of a killed process whose server had restarted. | The check now needs the holder's own process to run, and also limits the total to 0.1%. The same record gives 8 of 344,032 watch reports and 0 of 470,881 lookups. |
| A transfer during a map change went to another standby. | The change ended that standby's wait for its turn. | Fixed. |
| Lookups took up to 3.4 s, documented as about 1 s. | The timeout followed the slowest member, even one that had been paused and cut off. | Fixed: at most 2.2 s, or twice that for a batch, and documented. |
| A transfer went to a third candidate, in about 1 of 2,000. | It had not registered with the holder, so nobody told it to wait. | Documented. |
| A handover took up to 4 s after an agent's client died. | The agent keeps that client's standbys, wins, and holds until the keep-alive timeout (10 s by default). | Fixed later, and the exception was removed; see [agent.md](agent.md#absent-clients). |

The checks changed with the three rows on lookups, transfers and the agent, and now follow the manual: the lookup limit went from 1.3 to 2.5 s (5 s for a batch), a transfer is judged
against candidates that had 1 s to register, and late handovers with an orphaned standby are counted apart. Late handovers after an interrupted rival, 1 to 12 per run, are too. The watch limit was first
an interval plus 1.3 s, and is now 1.5 intervals plus 0.7 to 1 s, the same at 4 s leases. One failure was the test's own: with 10 s leases
it took the deadline that an agent's client saw, which the keep-alive timeout shortens, for the end of the lease.

As a new user: `make demo` passed on a fresh clone, and SIGINT during start-up or the run left no process. The README's commands, a Go
daemon in another module and a Python daemon on the agent worked. The location in `go-api.md` did not fit `volease dev`, and the page did
not say how to build against a clone.

## Review of changed tests

| Change | As strict as before? |
| --- | --- |
| The loaded runbook test is skipped under `-short`. | No. The ordinary run is unchanged, but no runbook runs under the race detector any more, and the skip removed a failing test from that run. The cause, starved first grants, is a listed limit. The skip was later replaced by a load of 200 volumes under `-short`. |
| The trace for C3's wait starts one rival per map version. | Stricter. The mutant without the wait survived before and fails now. The trace accepts either rival as the new holder. |
| The rack-change test silences a rack that joins no cell. | Comparable, not equal. C2 must wait for a joining member, so the old choice was wrong. The second case moved from the witness pod to the changed pod. It has since been made to require that the silent rack is a member of a changed cell. |
| The three-delay handover test gives the standby another lease. | Stricter for a busy server (3 delays, once 5), but the idle standby was no longer tested. `TestHandoverToIdleServerTakesFiveMessageDelays` restores the bound for it. |

| Exception of the checker | Hides a violation of a promise? |
| --- | --- |
| Withdrawal | No. It is per volume, and the server has stopped asking. |
| Release without a quorum | No. P4 starts when the earlier lease has expired, and the cell may not know of the release. |
| 3 s look-back | It could: a holder that regains its quorum 1 to 3 s before its deadline and does not renew passes. With 1 s instead, 16,500 random schedules still pass, as does this test. |
| Interrupted or impaired rival, bare majority | Yes, by the letter of P5 and P7: a healthy new holder can lose a term in its first second, and a handover can be late. The cases are counted and listed as limits: 10 in 289,600 random terms. `isRivalImpaired` is wider than its reason, because it also excuses a rival that is cut off completely and can leave no acceptance. |

## Repeat on the final code

Commit `fda7690`, by a checker that wrote neither the code nor the test. Each seed ran once, two at a time, at 1-minute load
averages of 2 to 16. **Three seeds passed and one failed**, on one transfer. No run violated P1 to P7.

| Seed | Lease | Result | Terms | Named answers | Handovers; late and counted apart (rival, orphaned standby) | Transfers | Unknown lookups, watch reports |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | 4 s | passed | 22,884 | 948,971 | 6,287; 7, 11 | 2,499 | 0 of 465,121, 6 of 351,325 |
| 22 | 4 s | passed | 22,490 | 948,894 | 6,549; 6, 18 | 2,651 | 0 of 473,197, 12 of 345,516 |
| 23 | 4 s | passed | 23,298 | 949,130 | 6,398; 1, 7 | 2,494 | 0 of 471,565, 4 of 346,846 |
| 24 | 10 s | **failed**: transfer target | 25,442 | 1,023,051 | 8,852; 2, 8 | 3,454, 1 wrong | 0 of 630,097, 6 of 222,041 |

The failure came at the end of the round of rapid short faults:

```
1 from 114.138 s, such as volume 544: g17 took a lease that was transferred to s11
  s10 token 51376: requested 105.087, granted 112.397, deadline 122.672, released 114.138 s11, ended 114.138
  g17 token 53709: requested 111.973, granted 114.141, deadline 200.791, released - , ended -
  s11 token 0: requested 77.137, granted -, deadline -, released - , ended -
```

The machine was quiet, so load does not explain it, and may not have explained the earlier case, also with 10 s leases. The cause
is not established, and the record was not kept. From the code: `followBlocker` waits for the next tick, up to 3 s, before it
asks a server again that it has already asked. The agent g17 may thus have been known only to the acceptors, whose notice to such a
waiter carries no position. The check allows 1 s to register. A scripted trace reproduced that case, and `handleRelease` now
gives the acceptor's own waiters a position behind the target. With the check unchanged, seed 24 then passed once. A failure this rare
can pass by chance, so only the trace confirms the fix.

The change to "unknown share" (`a4deb61`) is sound: it excludes only answers about a process that had ended, and its total limit is
stricter. `efa023f` has since removed the 3 s look-back and the excess width of `isRivalImpaired` that the review above found.

| Promise that the black-box test does not cover | Covered by |
| --- | --- |
| P8 | `TestNodesWriteNoFile` (skipped without `strace`, except in CI), `test/architecture` |
| Drift, suspend, delay, replay, corruption, limited bandwidth | `test/protocol`, the exhaustive search, the simulator |
| P7 under a flood | The `retry-storm` scenario, `internal/transport`, `volease-saturate` |
| `TryAcquire`, rank order, `Abandon`, keep-alive timeouts of the Go API | The root package's tests, `test/protocol` |
| gRPC, TLS, socket modes, the C header, the agent's shutdown | `internal/agent/e2e` |
| The guard's kill cases and the exit codes of `volease run` | `internal/supervisor`, `internal/agent/e2e` |
| `--off`, `--force`, wiped state, `ok-to-stop`, etcd | `test/runbooks`, `internal/reconfig` |
| More than 16 standbys; the largest limits (16,777,216 volumes, 262,144 lookups, 8,192 connections) | No test found; the numbers equal the constants |

Reading the manual against the constants found no wrong safety rule. `protocol.md` lacked the duel delay, the majority's round trip,
the turn's true length, and the timers of releases, confirmations and map fetches. `guarantees.md` lacked the orphaned standby, the bare
majority and the measured progress failures.
