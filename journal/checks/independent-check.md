# Independent check

The simulator, the harness and the checker were written together with the protocol, and share its assumptions.
`test/audit` was written from the promises and the manual alone, without reading that code.

```sh
go test -tags long ./test/audit -v                      # 4 minutes, or 8 below 8 CPUs; needs ip, nft and unshare
go test -tags long ./test/audit -v -run /one-pod -seed 2 -lease 10s -record-directory /tmp/audit-2
```

A second run with the same `-record-directory` judges the stored record again.

## Method

The first check had only the workload `one-pod`; the [second](#second-check) added two.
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
| A handover took up to 4 s after an agent's client died. | The agent keeps that client's standbys, wins, and holds until the keep-alive timeout (10 s by default). | Fixed later, and the exception was removed; see [agent.md](../decisions/agent.md#absent-clients). |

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
| P7 under a flood | The `retry-storm` scenario, `internal/node/transport`, `volease-saturate` |
| `TryAcquire`, rank order, `Abandon`, keep-alive timeouts of the Go API | The root package's tests, `test/protocol` |
| gRPC, TLS, socket modes, the C header, the agent's shutdown | `internal/frontend/agent/e2e` |
| The guard's kill cases and the exit codes of `volease run` | `internal/frontend/supervisor`, `internal/frontend/agent/e2e` |
| `--off`, `--force`, wiped state, `ok-to-stop`, etcd | `test/runbooks`, `internal/membership/reconfig` |
| More than 16 standbys; the largest limits (16,777,216 volumes, 262,144 lookups, 8,192 connections) | No test found; the numbers equal the constants |

Reading the manual against the constants found no wrong safety rule. `protocol.md` lacked the duel delay, the majority's round trip,
the turn's true length, and the timers of releases, confirmations and map fetches. `guarantees.md` lacked the orphaned standby, the bare
majority and the measured progress failures.

## Second check

An independent check, by a model that wrote none of the product, of the changes since `4b947d8`.

### What the test missed

The shortcuts R13 and R14 need long leases and members that have missed no request for 30 s. `one-pod` has 4 s leases by default,
one pod, and 2 s between faults. Its agent clients never cancel a call. Two workloads with 10 s leases now run beside it.

| Workload | Load | Rounds |
| --- | --- | --- |
| `four-pods` | 8 acceptors in 4 pods, 8 servers and agents, 360 volumes, so that each server has fewer than 64 terms. 90 volumes have 8 ranked candidates. Two more servers each ask for 3,700 volumes at once, of which a third are held or requested by others. | After 10 quiet seconds each: two acceptors crash; a pod crashes; a pod is isolated, with and without a restart of another pod's acceptor; acceptors pause in pairs; all servers pause for 3 to 6 s; bulk acquisitions are cancelled; one is killed, with an acceptor. |
| `unreliable-clients` | 3 agents, 200 volumes, 80 to 180 terms per second. The clients follow `agent.md`, but cancel calls, close connections, drop responses, delay them by up to 1.6 s, let them overtake each other, and resume after `REASON_NO_STANDBY`. Only safety and the timing of lookups are judged. | Agents pause for up to 1.5 s; agents are drained. |

The faults hit what they are meant to. `volease explain` shows up to 23 lapsed records in 20 volumes before a round, and the test
fails if no round has any. With seed 102 the cancellation ended 1,369 and 2,456 requests, the killed server had 768 grants of about
3,000, and the agents logged suspensions in 324 rate-limited lines.

| Source | Promise | Check |
| --- | --- | --- |
| `go-api.md` | `Transfer` and `ConfirmStandby` fail if the standby was stopped throughout, and succeed if it has been reachable for an interval plus 1 s. | standby answer |
| `go-api.md` | The lowest registered rank wins, except in 5% of the contests plus 3. | rank order |
| `agent.md` | A lease ID keeps its token, and a reported deadline holds even after `STATE_ENDED`. | API contract, P1 overlap |

The allowance of 3 was added after a passing run with 3 inversions in 60 contests. Two inversions that we read were takeovers
at the time of a better position than the winner's rank deserved. Probably a standby keeps its position when a better one registers later.

One build with four mutations failed as it should:

| Mutation | Violations |
| --- | --- |
| The agent suspends a reported lease | P1 3,334 in `unreliable-clients` |
| Renewals never fall back to skipped members | P7 90 |
| `ConfirmStandby` never fails; ranks are reversed | standby answer 3,258; rank order 203 of 203 |

### Findings

| Finding | Found by | Outcome |
| --- | --- | --- |
| Two primaries for 7.3 s. A `Transfer` times out, its retry answers `REASON_NO_STANDBY`, the client resumes, and then the first request arrives and releases the lease. The release had it too. | Reading, then a script against two agents | Fixed: the agent refuses a `Transfer` that may be outdated. Behind a proxy it remains the client's duty. |
| Two primaries for 6.4 s. `KeepAlive` reports `STATE_STOPPING` during a `Transfer`, so the client calls `Release`; the `Transfer` then answers with a deadline, which the manual, as reworded for the first fix, said to use. | The same | Fixed in the agent and the manual. |
| A standby that withdraws and asks again takes the holder's answer to its first claim for a registration, and never registers. `Transfer` then finds no standby for the rest of the term. | 11 calls in the starved run below, then a scripted trace | Fixed: a withdrawal outdates pending answers. |

The suspension of absent clients itself gave no overlap in any run.

Seeds 101 to 103, 105 and 106 passed on the code of the time, at load averages of 19 to 137 on 32 cores. Seed 105 also ran pinned to two
cores that other jobs used, two workloads at a time, at load averages of up to 240. That run **failed**: 3 late handovers, 2 lost young
leases, 1 transfer that another standby won, 12 missing standbys, 76 of 416 takeovers out of rank, 2 watch gaps, 1 slow lookup, and up to 1.5% "unknown".
It had no violation of P1 to P4, P6 or token order. The median handover of `one-pod` took 36 ms, against 1.9 ms when the same seed passed unpinned.
So the workloads now run one after another below 8 CPUs. But 11 of the missing standbys were the third finding, and not the load.

### Review of changed tests

| Change | Verdict |
| --- | --- |
| Answers about unreported terms are judged by their token. | Right, and stricter for crashed clients. It is wider for agents only by what suspension allows. The token was compared only with later terms of the same server; it is now compared with all. |
| The upgrade test's transfers exclude polls (`8e9c1d6`). | The client was at fault: a late `STATE_HELD` for the old lease ID fell into the case for a new grant. We confirmed this from the code, not from that run's log. The test no longer overlaps the two calls; `unreliable-clients` does. |
| `requireGroupRenewal` allows fewer group renewals. | Right. R13 sends fewer, the terms must still outlive a lease without single renewals, and `TestTickRenewsAtMajorityAndKeepsEveryRecordLive` requires exactly 3 of 5. |
| The bound on takeover lag in `lease_test.go`. | Unchanged at 200 ms. |
| No freeze watches for links of 1 Mbit/s and more (`08f5ecb`). | Not as strict. It took legal client load out of a failing run, and client load excuses nothing. With the watches, 320 servers, a tenth of them at 1 Mbit/s with 2 s queues, had 2 late handovers; without, none. Reverted, and listed as a limit. |
| The checker's exceptions for an undelivered release and for catch-up. | Forced by R1 and C4, bounded and counted. |
| Its exception for a third candidate. | Wider than the rules force: it needs no evidence that the candidate proposed, and one earlier fault anywhere selects the longer limit. It affects only P5, is bounded and counted, and `checker.md` now says so. |

### Repeat after the last fixes

Product code of `36e6edf`. Each seed ran once, with all three workloads, two seeds at a time on 32 shared cores.
**All four passed, with no violation of any check**, and no late handover was excused.

| Seed | Lease of `one-pod` | 1-minute load average | Terms | Named answers | Handovers | Standby answers |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | 10 s | 66 to 162 | 49,953 | 1,605,207 | 9,355 | 24,577 |
| 202 | 10 s | 66 to 162 | 49,450 | 1,580,012 | 9,225 | 24,076 |
| 203 | 10 s | 51 to 69 | 48,884 | 1,598,046 | 9,228 | 24,571 |
| 204 | 4 s | 49 to 69 | 50,025 | 1,590,006 | 7,237 | 18,689 |

With seed 201, 9 of the 168 takeovers in `one-pod` were out of rank, which passes only with the allowance of 3; we did not find the cause. The
other seven runs that judge ranks had none after an expiry. `go test -tags long ./test/runbooks -run Release` passed at load averages of 36 to 48.

Still not checked here: gRPC, requests that are delayed on their way to the agent, a rolling upgrade under these faults, and a
machine with two cores of its own.

Two more changes to the lease code followed that check, and the audit was run again on `1a14953` at a load average of about 40. Seed 301
passed. Seed 302 broke none of P1 to P7, but failed the watch interval: 4 watches of one agent were silent for 2.52 s while nodes flapped. The
test allows 2.5 s and the manual 2.8 s. The cause was not traced, and the limit was left as it is.

## Third check

By a checker that wrote none of the product, of the changes since `e64e665`.

### What the test missed

It had no gRPC client, no old node, and no fault between two acceptors, which now forward each other's rounds. `-all` adds two
workloads, each with 6 acceptors in 3 pods and 1,500 volumes. Half of their agents' clients use gRPC. They are optional because each
needs more than one idle CPU.

| Workload | Rounds |
| --- | --- |
| `relays`, 4 s leases | Acceptors cannot reach each other, or lose 35% of those datagrams; they restart in pairs; relays and VM clients pause for up to three rounds; a drain with 8% loss; an isolated pod. |
| `mixed-versions`, 10 s leases | Half of the acceptors and agents run `-old-commit`, by default the release. Acceptors and agents restart into the other version; a majority restarts; one-way cuts; an isolated pod; a crash in a bulk acquisition. |

A build whose forwarder drops the retractions gave 25 stale answers in `relays`. `mixed-versions` passed against the release and against `e64e665`.
`one-pod` also ran with leases of 1 s and 10 s. The README's and the agent's commands worked with leases of 0.5, 1 and 10 s, and 300 contended
`volease run` commands had no overlap and rising tokens.

Reading the diffs found no hole in P1, P2, P3 or P6. The least obvious step is that a report marks unused slots as vouched. A term
in such a slot was either retracted with the slot, or confirmed directly after the round began, with the same time left.

### Findings

| Finding | Outcome |
| --- | --- |
| 12 of 88 takeovers after an expiry were out of rank (`relays`, seed 770101). A later standby's poll met the expiry, for all terms of one holder. | Fixed in `662d2dd`; then 0 of 137. |
| 29 of 80 were out of rank, and many took 0.5 to 0.9 s (`mixed-versions`, seed 770102). | Not traced. After `662d2dd`: 3 of 124, within 0.4 s. |
| 29 of 415 handovers were out of rank, all in a drain (`one-pod`, seed 770101, `a8e0bb6`). | Not traced, because the record was not kept. The CPUs were shared, and ranks are 20 ms apart. |
| A VM client that was paused for 2.2 s then reported 122 healthy holders as "unknown". It took the replies in its own socket buffer for overload. | Fixed in `f5228ac`, with a trace. |
| With 1 s leases, a holder that failed during the second pass of `LookupBatch` made all 105 answers "unknown": they ran out during the wait for it. | Fixed in `48fb369`: 158 unknown lookups of 400,460 before, and 0 after. |
| Random seed 40119351 fails `lookup_not_stale`. A watcher's clock stops for 16 s, and a report is delayed until that clock has run for 2 s more. `AskedAt` is computed on it, and is then later than the round. | Not fixed. P6 assumes that every clock runs, and `guarantees.md` now names this case. The checker still counts it. An `AskedAt` that needs no clock would be one interval older for everybody. |

Two errors were the test's own. A killed server's term could grow to 10 s after its last poll, so P4 counted from an outdated deadline.
Such a server is now cut off 200 ms before the kill, and the check is unchanged. And a drained agent withdraws a standby before its
client hears of that; such a claim now counts as a candidate only until the drain starts.

### Review of changed tests

| Change | Verdict |
| --- | --- |
| VM processes get more CPU weight (`4b1d199`, `c44db7b`). Unknown watch answers are merged only while evenly spaced (`ae31bdf`). | No check changes. Both lower the measured unknown share without a change to the product, so shares from before and after are not comparable. |
| `unknown_lookup_share_outside_surges` | An addition; the full share is still reported. |
| The exception for a third candidate (`0982d6c`) | Stricter, except for a rival that only two overlapping partitions together cut off. |
| Traces inject their fault after the grant (`7f04abe`, `7783238`). | As strict. A renewal can now precede the grant, so the old fault prevented the term that they test. |
| The store's model raises a promise with the floor; the table's bounds follow its new layout. | Right. A higher promise only refuses more. |
| The congested member's test counts refills too; the unpaced handover has 21 cases; the supervisor's test closes every descriptor. | Stricter. |
| `662d2dd` deleted two mutants whose rules remained. | Rejected. "Contested grant is renewed" was restored. |

## The check of `1891647`

Someone who wrote none of the changes ran all five workloads on seeds 880301 to 880304. No run broke P1 to P7. Seeds 880303 and
880304 were clean. This summary is from the logs, by one of the authors; the two later fixes (`7bc3ad5`, `4d7b3a6`) were not part of it.

| Seed and workload | Failed check |
| --- | --- |
| 880301, `relays` | Rank order: 24 of 410 releases, 23 of them at one instant. Not traced. |
| 880301 and 880302, `mixed-versions` | Rank order: 7 of 66 and 11 of 68 expiries. An earlier run showed the same when the crashed holder ran the old release. |
| 880302, `four-pods` | Token order, on 2 volumes: 926 followed 22,278. The terms began 128 s apart, and three of their cell's five members restarted in between. That is the documented limit, but the check excuses only a simultaneous restart. |

Two findings of earlier runs are not traced: 1 of 1,064 transfers went to another standby (seed 770111), and 29 of 415 handovers in a
drain were out of rank (`one-pod`, seed 770101). Delay and replay were not part of this check.

## The check of the manual at `ab45c4b`

A model that wrote none of the product followed the user documents on real processes, with about 85 scenario files in both modes and 1,240 random combinations of
events. It found no overlap or stale answer, and the ten defects that the next section lists. The worst stopped 14 of 14 healthy commands under `volease run` when
`lease_duration` went from 10 s to 2 or 3 s. It accepted two changed tests after trying mutants: the trace of skipped rounds (`31aa1dd`) and the check of token order (`3a1d3ba`).
Not changed: a new client refuses a minimum token above 2^48 even if the cluster issued it, and an explicit `0` in a topology means the default.

## The check of `bb35741`

By a model that wrote none of the product, of the changes since `35751a5`. **The check is not clean: P5 and P7 have regressed.** No run broke
P1 to P4 or P6, and reading the diff found no hole in P1, P2, P3 or P6, no unbounded growth and no hang.

Each run was made once, on real processes and 18 CPUs of a shared machine, at load averages of 23 to 55.

| Run | Terms | Answers | Result |
| --- | --- | --- | --- |
| All five workloads, seeds 991401 to 991403 | 196,411 | 7,988,899 | Passed. None of 37,124 handovers was late or excused. |
| Three new scenarios: 60 servers, 8,000 to 20,000 volumes, 1% drift, delay and replay, with crashes, partitions or map changes | 79,110 | 4,269,946 | Passed. Counted apart: 31 late grants on slow links, 22 behind an undelivered release. |
| `make demo` | 23,921 | 236,181 | Passed. |

13 of 4,938 contests were out of rank, within the allowance. The three in `mixed-versions` followed a holder on the old release.
The audit has no delay, so split votes are rare in it, and it showed none of the findings.

Ten earlier defects are fixed on real processes: a shortened lease under `volease run`, the default name, cells from the seed, the `release` and `abandon` events,
the rank of a new standby, the minimum token's error, `map plan` with only `max_lease_duration`, the largest `LookupAsync` timeout, and the exit code of `drain`.
Every agent method worked over gRPC, and the TLS listener refused clients with no certificate or one from another authority.

### Findings

| Finding | Evidence | Cause |
| --- | --- | --- |
| P5: a second standby in a burst misses a release. It registers in a term's last 1.4 s, the term expires, and the first standby wins and releases 100 ms later. | Go API, no network fault: 18 of 40 handovers were late, up to 2.2 s, if that standby had just asked for 20 other volumes. Without those, or with the client of `35751a5`, 0 of 40. | `updateStandby` postpones its poll until after its next tick, so neither the successor nor the acceptors know of it. `f2e5a96` fixed that only outside a burst. Without the postponement, a trace goes from 15 late of 48 to 0. |
| P5 and P7: hosts crash in a contended mass acquisition. 10 servers, 5 acceptors, 400 volumes, 4 candidates, 10 to 30 ms of delay; `release` at 1 s, `acquire` at 4 s, `kill` of two hosts at 4.3 s, `handover` at 6.2 s. | 4 of 12 seeds failed on real processes, with 7 late handovers and 3 lost leases. Simulated counts are below. | Three cases were traced. In two, a crashed rival's 3.5 s first grant blocked two members and a third was dead. In the other, two standbys competed for the three usable members. The first two resemble known limits; why they became more frequent is not established. |
| A delayed probe for a displaced standby registers a standby that does not exist. | A trace: `HasStandby` is true with no other claim, and the next handover takes 72 ms instead of 1 ms. | If its receiver holds the lease by then, `handleConfirm` takes it for a registration with rank 0. |
| `cluster init` refuses a topology with only `max_lease_duration: 2s` without naming the file and line. | It named both before `e82fccb`. | The refusal now follows `ParseTopology`. |

Violations in 600 simulated runs of the second finding (seeds 101 to 200, kills at 4.14, 4.18, 4.22, 4.26, 4.3 and 4.4 s):

| | `35751a5` | `2547111` | `040ddcb` | `2984b99` | `f2d0f1a` | `bb35741` |
| --- | --- | --- | --- | --- | --- | --- |
| Late handovers | 12 | 2 | 35 | 83 | 90 | 103 |
| Lost leases | 2 | 32 | 33 | 6 | 17 | 17 |

Without the postponed poll, `bb35741` gives 87 and 17. Without the longer first grant under pacing, it gives 81 and 49.

### Review of changed tests

| Change | Verdict |
| --- | --- |
| `bb35741`: the traces of one first standby and of a delayed prepare | Stricter. Each old trace passes its rule's mutant, and each new one fails it. |
| `bb35741`: the trace of young terms needs a burst | Not as strict, and it still asserts the cause of the first finding. Dropping the case without a burst is right: that behaviour made 15 of 48 handovers late. But `later-standby-misses-expiry.yaml` does not show it. Without the burst condition, the regression schedules, `test/protocol` and `internal/engine/proposer` still pass. |
| `bb35741`: the pacer's helper and the R9 mutant. `2984b99`, `2547111` | As strict. They add cases, or adapt mutants to changed code. The four affected mutants are detected. |

## The check of `db67e1d`

By a model that wrote none of the product. **The check is not clean.** The four findings above are fixed as reported, but P5 still fails in two ways.
No run broke P1, P2, P3 or P6, and the diff since `bb35741` changes no rule that they rest on.

| Run | Result |
| --- | --- |
| All five workloads, seeds 773101 to 773103: 195,485 terms, 7,912,971 answers, 35,582 handovers | No promise was broken; one late handover was excused. 773102 failed the check of transfer targets. |
| The three scenarios with delay and replay, and a new one with four candidates and 15 to 45 ms of delay, on real processes | One passed. The others had 24, 1 and 536 late handovers, and the last a late grant. Builds and simulations shared their CPUs, at load averages above 100. |
| Those three in the simulator with the same seeds, and on real processes with new seeds and less load | 0, 1 and 1 late handovers, and 0, 1 and 2. So starved CPUs probably caused most of the above, but not all. |
| The later standby in a burst | 0 of 39 handovers were late on real acceptors, and 0 of 192 in traces. |
| The delayed probe; `cluster init` | No standby is registered. The error names the file and line. |
| Crashes in a contended acquisition | 12 of 12 seeds passed on real processes. 1,200 simulated runs (seeds 7001 to 7200) had 11 late handovers and 19 lost leases; `35751a5` had 33 and 30. The three lost leases that were traced are the documented split vote. |

| Finding | Evidence | Cause |
| --- | --- | --- |
| P5 and P4: replayed notices keep a later standby from its turn when the first is down. Also at `35751a5`. | A trace that replays the notices of 12 earlier terms, one every 10 ms, has no grant in 10 s. The scenario with replay and map changes fails 5 of 10 simulated seeds, and none if a notice cannot postpone a waiting standby's timer. | `handleNotice` restarts the turn for any ballot that is not among the 8 remembered ones. |
| P5: running standbys preempt each other after a release. No known limit says so. | All five traced late handovers of the contended acquisition. With 25 to 50 ms of delay and the crashes at 4.45 s, 274 of 450 runs fail, with 864 late handovers, 2 lost leases and 4 late grants. `35751a5` fails 262, with 619, 17 and 8. | An attempt outlasts its turn, and the next standby's prepare rejects its propose while a member is down or blocked. Why late handovers have become 40% more frequent is not established. |
| The audit expects a transfer's target to win even if it has stopped waiting. | In 773102 the target's drain began 21 ms before the transfer, and ended its claim before the next grant. | `checkTransferTarget` does not look at the target's claim. |

Each of the four new tests fails without its fix, but three kinds of mutant survive:

| Test | Verdict |
| --- | --- |
| The changed trace in `sampling_test.go` | Right, but not as strict: it passes if every standby confirms a young term early. The old trace, run for nine tenths of the first grant, passes now and detects that. |
| `crash-in-contended-acquisition.yaml` | Detects the removal of only one of the four rules, that of asking the slower members. `test/protocol` and `internal/engine/proposer` detect none. |
| The topology test | Calls `ParseTopology`, but `cluster init` calls `LoadTopology`, whose validation can be reverted without failing it. |

`docs/timing.md` differs from the code in five statements: a standby of a confirming holder does poll the cell at the end of a young term; a renewal before the grant does not outlast
every rival's first grant; the pacing interval is less than twice an excess above 300 ms; first grants grow with any interval; and a release that a majority has is repeated only once a second.

## The check of `f6535a1`

By another model, as summarized by an author. **The check is not clean**, although no run broke a promise. All five workloads ran on seeds 640217 and 918443, with
132,866 terms and 5,395,784 answers. The replayed notices no longer fail five simulated seeds. It accepted the changed check of transfer targets and the restored trace of young terms.

| Finding | Outcome |
| --- | --- |
| In `mixed-versions` with seed 918443, a later rank won 18 of 225 contests after an expiry. | Not traced. Earlier cases in that workload followed a holder on the old release. |
| The fix for replayed notices took a real one for a replay if the standby remembered a failed attempt with a higher counter. A transfer's target lost up to 18 of 600 traces. | Fixed afterwards as the checker proposed and tested: a notice that frees a known record always restarts the turn. |

## The check of `ab996c1` and `2d95069`

By a model that wrote none of the product, of the changes since `f3ecdee`. **The check is not clean: 3 of 11 runs failed.** None had a wrong answer, a lost lease
or a late grant, and reading the diff found no hole in P1, P2, P6, P9 or token order. Each run was made once, on 6 shared CPUs at load averages of 5 to 107.
A packet filter added the loss for the whole run, so the rounds with their own 8% had 12.6%, which is more than the promises assume.

| Commit | Added loss | Passed | Failed |
| --- | --- | --- | --- |
| `ab996c1` | None | All five workloads, seed 552101 (`relays`: 552105) | |
| `ab996c1` | 5% | `relays` 552102, `unreliable-clients` 552106 | Unknown share: `four-pods` 552103, `one-pod` 552104 |
| `2d95069` | None | `four-pods` 552108 | P5: `one-pod` 552109, with 10 s leases |

The audit has no generations, process exits, server credentials, moves or guard faults. `test/replicas` passed with seed 552107. On a running cluster, so did the commands of `replicas.md`, all three
ways to report an exit, a restart behind the agent, the deny list and its errors, an interrupted and a competing move, and a stopped and a killed `volease run`. P8, drift and replay were not checked.

| Finding | Evidence | Cause |
| --- | --- | --- |
| Watches report "unknown" long after a holder has returned with its lease. | For up to 7.8 s after a pause in 552103, at load averages of 5 to 17, and 5.5 and 6.6 s after two of three real 6 s partitions. In traces with a 4 s partition, 8 s on average, and at most 2.5 s before `ab996c1`. | `finishPass` waits until an interval after the record's expiry, and a member does not push a renewal. |
| P5: a handover takes up to 2 s, 1.6 s after the standby's links have lost a delay of 600 ms. | 6 of 3,000 traces with 5% or 10% loss; 0 just before `7c698c3`, and 1 at `f3ecdee`. | That commit removed the empty probe and repeats to late peers. It is now a known limit. |
| P5: 3 of 8,015 handovers were late in 552109. | The one that we read took 1.31 s. Two acceptors had just failed, and the last holder but one had crashed. | Probably that holder's record, on a member that had resumed one lease duration before the grant. That is a known limit. |
| 0.11% of the watch answers in 552104 were "unknown"; the limit is 0.1%. | Those that we read were corrected within 0.2 s. | Some were the first answer of a stream that began as a partition ended. Loss or CPU starvation may explain the others. |

| Changed test | Verdict |
| --- | --- |
| The test and mutant of the empty probe (`7c698c3`) | Not as strict. The new test supplies the timely answer that the probe used to obtain, and so hides the second finding. |
| `TestFullAgentRestarts` counts from the exit, has two of its four cases (`e34b15d`), and runs alone (`c5a8d6c`). | Not as strict, and changed after failures. P4 counts from each release, which precedes the exit, and SIGTERM with a standby is no longer tested. |
| A crashed standby counts from its packet filter (`5064665`). | Right: it could answer until then. |
| The tests of the window and of repeats in a backlog | They admit N4's new overdraft. The second still fixes the exact count, and now also requires no repeat. |
| Late answers return no credit; the mutants of S4 and R12; the tests of exits, keys, map fetches and replicas | As strict or stricter. The mutants are detected. |

Afterwards, `ab996c1` and the change of `TestFullAgentRestarts` in `e34b15d` were reverted. The check was not repeated on fresh seeds.
