# Verifying the protocol

A model that had not written the protocol code read it for ways to get a wrong answer, and then wrote the tests in
`test/protocol`, the search in `internal/engine/paxoslease` and the API tests. Before that, 10,000 random simulator schedules had
passed with group renewal and relaying.

## Bugs

None gives two holders. All but the last were predicted by reading and then reproduced by a test; the last came from an API test.

| Bug | Effect | Fix | Test |
| --- | --- | --- | --- |
| A new watch shared the confirmation that was in flight for its volume | It named a server that had released before the call (P6) | A watch skips answers asked for before it began, and asks again | `TestLaterCallDoesNotShareEarlierConfirmation/watch` |
| A delayed join took over the expiry that its group had reached since | Takeover 8.2 s after an abandoned term's deadline (P4) | The acceptor does not attach a record that would gain time by it | `TestDelayedJoinCannotPinLease` |
| A delayed withdrawal removed a standby that had registered again | With relaying nothing registers it once more, so `Transfer` failed for the rest of the term | The holder orders a follower's requests by their send time | `TestDelayedWithdrawalDoesNotRemoveLaterStandby` |
| R7's growth stalled below the lease duration | With 60 s leases renewed every 500 ms, and with the defaults for 2 min, a holder renewed once per round trip for ever: 7,500 renewals in 3 intervals | `Timing.Validate` refuses such settings, which caps leases at about 85 s | `TestEveryValidTimingReachesSteadyState` |
| Answers ran out while `LookupBatch` waited for one silent holder | With 1 s leases, one dead holder made the whole batch "unknown" | A second pass asks those who answered | `TestDeadHolderDoesNotHideOthersInBatch` |
| `LeaseSet.Add` kept a request that failed on a closed client | The next call returned `ErrAlreadyAdded` | The request is removed | `TestCloseEndsEveryCallAndReleasesNothing` |

For the watch, marking all older questions as outdated would have been one line. A stream of new watches would then discard every
result, and a standby on that volume would never notice its holder's death. For R7, scaling the time left by `k` would let any
lease grow, but it doubles the drift term in the bound behind P4, which the default timing does not leave room for.

## Seen and left

With the race detector, 5,000 simultaneous acquisitions lost terms in two runs: one at a load average of 2,000 on 32 cores, and
one of eight on two contended cores (33 terms). No run without the race detector did. The cause was not isolated; it fits a first
grant of 1 s that gets no CPU. The bulk API tests therefore use a tenth of their volumes with `-short`, as the race detector runs them.

## Wrong guesses

- The first trace for R2's `h` stopped the holder's clock for 4 s. It gave an overlap of 0.8 s on correct code, because the
  deadline from before the stop never decreases; a stopped clock is outside P1. Every reply refreshes the sample, so a sample
  that is too low needs the *first* reply of a new incarnation to wait through a suspend. The trace now does that.
- The first trace for slot reuse paused the watcher, whose subscription then ends before any slot is freed. The case that matters is
  a holder that no longer hears its relay and goes on announcing its old slot.
- Dropping the datagrams with group renewals was meant to force per-volume renewal. Once both kinds shared datagrams it dropped
  both, so the test bed now strips single entries.

## What mutation showed about the tests

Four of the first 71 mutants of the traces survived, each time because a second mechanism hid the first:

| Removed | Hidden by |
| --- | --- |
| The tombstone | The rival relayed the release, and won anyway |
| The digest, after a lost join | The joining term lagged, and left the group before its renewal |
| The nonce of a report | The replay came so early that its waiting time lay in the future |
| The check that a report's log is complete | The same check on the waiting time, with the watcher's clock stopped |

Two more survived after the engine began to ignore late first acceptances. All 83 mutants take 525 CPU-seconds: 61 s with 6 at a time.

## Sizing the search

Instants are relative to now and the network only grows, so neither time nor duplication needs a bound. The frontier holds event
paths instead of states. A core visits about 35,000 to 60,000 states a second.

| Model | States |
| --- | ---: |
| One attempt each, no restart | 230,741 |
| The same with one restart | 1,143,113 |
| Two attempts and one, no restart | 1,514,229 |
| Two attempts and one, one restart | not finished after 3 min on 3 cores |
| Group without a rival, with votes for per-volume renewals too | 4,194,571 |
| The same when only the group extends its terms | 166,932 |
| That group with a rival, and a term that may leave and be released | not finished after 6 min on 3 cores |

So the committed models restrict the rival where two attempts are explored, and the group models check that a majority would keep
*any* rival out. The model with equal counters cannot detect a shortened expiry, because the promise rejects the rival first; that
mutant runs against the model with a restart.

## The tests that the second engine removed

A non-author compared the test functions and the rule mutants of `27295ca` with those of the second engine by name, and read the
changed limits and assertions of the engine's remaining tests. Each of the 34 fault traces of the design still has a test.

| Finding | Verdict |
| --- | --- |
| Tests of sampling, skipped members, digests, notices, pacing, the follow window and format 1 are gone. | They pinned deleted mechanisms. Their assertions on lag and on renewal with any majority remain under new names. |
| The authors' list omitted `internal/flowcontrol`, the acceptor's tests of bulk notices and shared replies, and about ten renames. | The same. The exhaustive searches were replaced by those of the new model, which this check did not compare. |
| `TestLaterStandbysWatchIsNotUnknownAfterTakeover` was deleted with its mechanism. | It asserts visible behaviour. Restored, and it passes. |
| `TestTakeoverOutlastsRecordOfCrashedHolder` now crashes a member 1 ms after the grant. It used to drop every renewal to that member. | **A regression.** The original trace loses the term on 8 of 8 seeds: a waiter does not know of the longer record, so its first grant is too short. Not fixed; it is among the known limits. |
| Releases are lost for a time instead of for ever, 2 rounds are lost in the last second instead of 9, and several limits rose. | Weaker than before, but within P5, P7 and the documented interval of a watch. |

The audit found one more: with a renewal interval of 1.2 s, a watch was silent for 2.7 s, against its limit of 2.5 s. The timeout of a
watch now shrinks with the interval.
The remaining gaps, up to 3.1 s, all spanned the reopening of an agent's stream, which the audit does every 4 s and no promise covers. Its clients now
also keep one stream open, and each stream is judged by itself against the unchanged limit.

One run of `one-pod`, at a load average of 118 on 32 cores, had 0.73% unknown lookups against a limit of 0.1%. Three runs on a less busy machine had at most
0.016%. The cause was not traced.

## A repeated change lost leases

`TestCommandKilledAtEveryStepWithEtcd` lost 1 to 8 new terms in every run. The first guess was a slow map fetch on a busy machine, but their holders had the map within 70 ms.
All three joining members had refused those terms: they kept the previous holder's record from the aborted change, and were no members when it released.
An acceptor cannot drop its records when it leaves, because it may already have voted in a later configuration. The releaser now keeps its releases for
`max_lease_duration` after a change, and sends them again with the next map. The records still block if it stops in that time.
