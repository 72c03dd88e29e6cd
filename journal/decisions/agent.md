# The agent's deadlines and API

## Problem

The process that acts is not the one that holds the lease. Either can die, pause or hang, and P2 must
still hold. A hung client's volumes must move within 15 s.

## Liveness and release

| Option | Outcome |
| --- | --- |
| A stream per client; release when it closes | Rejected on paper. A closed connection does not prove that the client stopped writing. |
| One session per client | Rejected on paper. It cannot move one hung volume and keep the others. |
| Stop renewing after a short timeout, and let the lease expire | Rejected on paper. Timeout plus 10 s must stay below 15 s, so clients would get under 5 s, and longer leases would break the limit. |
| Cap each deadline at the last keep-alive plus a timeout, and release at that time | Chosen. One timestamp per lease serves hung clients, drain and SIGTERM, for any lease duration. |

The cost is a double fault: if the agent dies just before it would release, the volume waits for the timeout plus
one lease duration.

`Acquire` does not block for a standby. It returns a lease ID, and `KeepAlive` reports the grant, so a secondary
with 5,000 volumes does not withdraw and register again on every poll. `KeepAlive` can wait for a third of the time
left, because a first grant is only about 1 s long (R7) and a client with a fixed 3 s timer would miss it.

## Absent clients

The agent kept a dead client's standbys until the keep-alive timeout, won leases for them, and so froze those volumes. The
audit counted 7 to 18 such handovers per run. The difficulty is that the manual lets a live client do what a dead one does:
cancel a waiting `KeepAlive`, or close its connection after every request.

| Option | Outcome |
| --- | --- |
| End the standby when its request is cancelled or its connection closes | Rejected on paper. It breaks curl, the C example and cancel-and-resend. |
| Watch the peer's process with a pidfd | Rejected on paper. curl exits too, and TCP has no process. |
| Compete only while a request waits | Rejected on paper. A polling client would never win, and every poll would register again. |
| Release every unreported grant after 0.5 s | Rejected on paper. Two polling clients would pass the lease back and forth forever. |
| Suspend on evidence, keep the lease ID, resume on the next request | Chosen. A wrong guess costs one registration and is invisible to the client. |

Weak evidence counts once per lease ID, so a slow or unusual client cannot be starved. Four of the five process tests fail
on the earlier code; the fifth guards polling with curl.

The first audit without the exception had no late handover, but 23 violations of P6. They were the check's: it assumed one
term per lease ID, and lookups had correctly named terms that the agent won and released while its client was blocked. The
check now accepts an unrecorded term of an agent before the claim's recorded grant, and requires of every unrecorded term
that its token fits between the recorded ones. Before, a claim without a grant excused any token.

## Margins

The obvious deadline, both clocks plus `TimeLeft`, is wrong. The holder's clock follows whichever clock is faster at
each moment, so under changing slew it reaches the deadline before either clock does, and an expired lease is
released at once (R6). Deadlines therefore leave an eighth of the time left, above the kernel's 10% slew limit.
Releases are timed on `CLOCK_MONOTONIC_RAW` alone, since a fast `CLOCK_BOOTTIME` would be early for a remote client.

A Unix socket does not imply shared clocks: a time namespace shifts both. The agent compares the peer's
`timens_offsets` with its own, and sends only the duration if they differ or cannot be read.

The property test failed when either the release rule or the cap on deadlines was removed. It passed without the
slew and drift margins, because random schedules rarely end inside one, so those have a test with exact values.

## Speed

`BenchmarkInterfaces`, on a 32-core machine that other jobs kept 30% to 90% busy. The worst gap inside the agent was
a keep-alive for 5,000 leases: about 50 ms in JSON against 5 to 10 ms in gRPC. Encoding the response with protojson
took 15.5 ms and 75,000 allocations, against 0.9 ms in binary. A direct encoder takes 1.0 ms and one allocation.

| p50 in ms, three alternating runs | protojson | Direct encoder |
| --- | --- | --- |
| Keep-alive, without the client's decoding | 21.3, 21.3, 19.7 | 9.2, 7.6, 8.9 |
| Keep-alive, with a protojson client | 50, 52, 47 | 38, 37, 35 |
| Lookup, without the client's decoding | 24, 29, 24 | 20, 15, 16 |
| Lookup, with a protojson client | 35, 43, 30 | 29, 28, 28 |
| Acquire and release, with a protojson client | 232, 244, 183 | 247, 194, 197 |

The first comparison, with only the protojson client, showed no gain for lookups: the client's decoder and the
machine's load hid it. That is why the benchmark also has rows without the client's decoding.

Left alone:

- Decoding 5,000 lease IDs takes 3.9 ms. A second parser would have to repeat protojson's validation.
- One call costs 0.5 to 1.1 ms more than through the library. `GOMAXPROCS=2` gave 5% to 40% less in one noisy
  pair of runs, which does not justify limiting large batches.

## The command line's start

A lookup from the command line took 21 ms, against 3.7 ms for an empty Go program. `GODEBUG=inittrace=1` showed 9.8 ms of
package initialization, which we took for the whole gap. `perf` showed a second cost: initialization leaves 2.1 MB on the
heap, so a lookup started a garbage collection and its worker threads just before it exited.

| Change, each added to the row above | p50 in ms, three runs of 150 alternating calls | CPU in ms |
| --- | --- | --- |
| None | 22.1, 20.6, 21.9 | 29 to 31 |
| `lookup` defers the first collection to 16 MB | 17.8, 17.1, 17.6 | 19 to 20 |
| The status page's template is parsed on first use | 17.6, 16.4, 18.2 | 18 to 19 |
| grpc-go's reflection server, which etcd's client already links, replaces connect's | 15.7, 14.5, 15.4 | 16 to 18 |

The machine had 32 cores and a load average of about 30. `volease version` went from 14.1 to 14.9 ms to 11.8 to 12.7 ms.
The remaining 6.4 ms of initialization are Prometheus's default registry (1.1 ms), protobuf descriptors and many small
packages. Only a second binary for the daemons would remove them, and `volease acceptor` and `volease agent` are fixed names.

## A Transfer that arrives after its retry

The independent check produced two primaries through the API. A `Transfer` timed out in transit, its retry answered
`REASON_NO_STANDBY`, the client resumed, and then the first request arrived and released the lease.

| Option | Outcome |
| --- | --- |
| Tell clients never to resume after a failed call | Leaves clients that follow the released manual unsafe. |
| A counter that the request echoes | The same, and it adds to the API. |
| Make every further `Transfer` wait for `Release` or the last deadline | Safe behind a proxy too, but a client that polls `Transfer` until its standby appears would freeze the volume for up to 10 s. |
| Refuse a further `Transfer` on a connection that is older than the answer | Chosen. The client repeats a failed call anyway. A proxy hides the order, which the manual states. |

The repeated check found a second way. While a `Transfer` probed a dead standby, a waiting `KeepAlive` answered `STATE_STOPPING`,
the client's control loop called `Release`, and the `Transfer` then returned a deadline. `KeepAlive` now answers `STATE_HELD`
without a deadline during a `Transfer`.

## Time namespaces, again

Comparing `timens_offsets` was wrong: the file describes the namespace of a process's children. A shifted client that had
unshared another namespace got a deadline 100 s away on a 3 s lease. Only `/proc/PID/ns/time` names the process's own, and Linux
hides it from other users. Giving the unit `CAP_SYS_PTRACE` was rejected, since `validForMs` needs no privilege. The check now runs
on every request, because a namespace can change after `connect`.

## Buffered observations

A client that was stopped for 20 s read a former holder with `ageMs: 26`.

| Option | Outcome |
| --- | --- |
| A timestamp on the host's clocks | Rejected on paper. Clients of other users, namespaces or hosts would get none. |
| An acknowledgement per message | Rejected on paper. curl cannot send one. |
| The time since the request, less 2% for drift | Rejected on paper. After an hour, fresh answers would look 72 s old. |
| The time since the request | Chosen. It is exact on one host, and a remote client renews its call. |

## Overload by other clients

| Load | Before | Decision |
| --- | --- | --- |
| 1,000 waiting calls on one connection | 187 leases ended at Go's default of 250 streams | The limit exceeds the number of leases. |
| 8,192 leaked connections | New connections waited, and a lease was lost | Evict at the limit. An idle timeout was rejected on paper: it misses a fast leak and leaked watches. |
| 64 requests of 17 MB | 4.5 GiB | Count values before decoding, and bound the bytes of running requests. A smaller size limit would refuse valid batches of long IDs. |
