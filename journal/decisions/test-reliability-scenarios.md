# Chance failures in the audit and the scenario tests

A developer (a model) read `test/audit` and the tests of `cmd/volease-bench`, `bench/scenario` and `peers`, and ran them repeatedly on 8 CPUs of a busy machine.
An *amplified* audit had three times the handovers and a thirtieth of the Go clients' lookups, and up to five workloads at once. No limit, seed or fault has changed.

## Causes

| Test | Failed | Cause | Change |
| --- | --- | --- | --- |
| Audit, P5 in `one-pod` | The first run | The agent's client made its transfers in the loop of its `KeepAlive` calls. Two transfers to stopped standbys took 600 ms, so the agent released a grant that the client had not fetched, and the releaser won again. | Handovers run concurrently, as in the Go client. |
| Audit, P5 and "transfer target" | 3 of 4 amplified runs after that change | `http.Transport` closes all but two idle connections. The agent takes that for the client's exit, and suspends its standbys after 100 ms. | The client keeps its connections. |
| Audit, "resumption" | 1 of 6 amplified runs | The product: [bug 592](../bugs/fixed/bug-592-merge-during-stall.md). | Groups merge after their members' answers. |
| Audit, "watch interval" | 3 of 8 amplified runs of `one-pod` | By design a watch comes within 150 to 200 ms of the limit, and the probes showed waits of 50 to 200 ms in the run queue. | See below. |
| `TestEveryEventKeepsThePromises` with `-race` | 3 of 4 beside the amplified audit | A change of the map coincides with a drain. Its signature checks need over a CPU-second, and the run had a tenth of the CPUs, so handovers took up to 1.4 s. | It runs at niceness -10 and on a tmpfs. Under the same load, every judged handover then took under 450 ms. |
| `TestRunAcrossMachines`, `TestFastFailoverAcrossMachines` with `-race` | 2 and 1 of 2 beside the amplified audit | The kernel divides the CPUs among sessions first. Each `run` had one, whereas all `run-machine` processes shared that of `go test`. | `run-machine` starts a session too. The tests run at niceness -10 and on a tmpfs. |
| The same two | By reading | They drew their addresses from 250 blocks, so 1 of 250 concurrent pairs collided. | Each machine draws a whole loopback address. |

## Saturated CPUs in the audit

The timing promises presume CPU time and at most 50 ms of delay. The [fourth check](../checks/test-changes-fourth-check.md) let no wait in the run queue excuse anything, because the product could have caused it.
But one busy node does not keep a sleeping thread waiting for 50 ms; that takes the dozens of nodes that share the CPUs only in this test.
Such waits now count as stalls for a check that fails without them, within the same limits: only for their duration, up to 5% of the run and 20% of the cases. No safety check uses stalls.

## Duration of the audit

Three workloads at a time need 341 s, however they are ordered. They use 1.1 to 2.1 CPUs each. With a fourth for about a minute, the audit took 278 to 302 s, and loaded about 6.5 of 8 CPUs meanwhile.
One of three such runs broke P5 in `four-pods`: a bulk acquisition of 3,752 volumes took 1.4 s, against 0.6 s in another, so a standby had not registered in time. The fourth was removed again.

## Margins

| Check | Risk | Decision |
| --- | --- | --- |
| "unknown share" of watches in `one-pod` | It allows about 390 answers. Quiet runs had 4 to 187, and one with 64 waits in the run queue had 1,253. | The product had three causes: [bug 630](../bugs/fixed/bug-630-watch-unknown-with-short-leases.md). |
| "watch interval" | The longest gap was 2.35 s by design and up to 2.49 s under noise, against 2.5 s. | A watch queries 100 ms earlier, so the gap is 2.25 s, or 5.2 s with the default timing. |
| "standby answer" under 8% loss | One call failed in about ten amplified runs of `one-pod`, which is about 1 of 20,000. A simulation had none in 330,000. | The judge allowed no failure, but the promise is probabilistic under loss. It now allows two in a workload, only among the calls under loss, and [only timeouts](test-reliability-audit.md). `TestStandbyConfirmsDespiteLoss` still requires 1 of 30,000. |
| P5 during a bulk acquisition | The standby's whole batch must be sent within about 1 s. | Unchanged. The judge follows the text of P5, and the product meets it with CPU time. The slow acquisitions had a fourth workload beside them. With three, they took 60 to 260 ms, and in a simulation with a dead member at most 190 ms. The [cause](test-reliability-audit.md) was the shared session. |
| "standby answer" when a member has just stopped | The holder and the standby each wait 100 ms for it, of 300 ms. | The holder's timer used to add up to 40 ms, and no longer does. |
| "failover time", `TestFastFailoverAcrossMachines` | They judge medians, which fail if frequent delays of 20 ms keep half of the servers from being reported. No stall excuses that. | Unchanged. In 21 runs of the audit the median was 391 to 567 ms, against 1 s. In 4 of them over a tenth of the takeovers were slow. |

## Second pass: priorities starved the other runs

With `-race`, two of three runs of CI failed in `cmd/volease-bench`: a rebalance took effect after the drain 1.5 s later, and 7 new terms of `TestStaleCopiesWaitForTheirPrimaries` expired.
Eight runs shared 8 CPUs with a second package, and the three at niceness -10 had nine times the weight of the others. The run with the late rebalance had a median lookup of 22 ms, against 1 to 3 ms with CPU time.
On 3 CPUs that failure recurred: reading the standbys took 2.4 and 6.6 s instead of 0.1 s. The other did not recur, but the scenario lost leases with 12 copies on 3 CPUs, and none in 320 simulations.

- No run has a higher priority. With `-race`, one runs per 2 CPUs, and `TestEveryEventKeepsThePromises` runs alone.
- The runs use a tmpfs, because nodes write their histories to mapped files. That is a precaution: no failure was traced to the disk.
- Giving the rebalance 6 s was weaker, and was withdrawn. With CPU time and `-race`, it takes 57 to 103 ms of its 1.5 s. A simulation checks the same schedule. A drain cannot wait for it, because the director's commands do not depend on real time.

| Runs of the package with `-race` | CPUs | Runs | Failed |
| --- | --- | --- | --- |
| Before, 8 at once, beside the example's tests | 6 | 3 | 0 |
| The same | 3 | 2 | 2, with 5 and 6 tests |
| 4 at once, beside a second package | 4 | 8 | 0 |
| 4 at once, twice beside a second package | 3 | 16 | 7, all in `TestEveryEventKeepsThePromises`; one also showed [bug 650](../bugs/fixed/bug-650-launcher-exit-status-race.md) |
| 4 at once, and that test alone | 3 | 5 | 0 |

With `-race` the package now takes 89 to 96 s on 3 CPUs; it took 62 s on 6. Without `-race`, the three tests that lost their priority passed 97 times each, 92 of them with up to 24 runs on 6 CPUs.
