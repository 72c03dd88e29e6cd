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
- A lookup from the command line takes 23 ms, and `volease version` takes 15 ms. Scripts with many volumes use the
  agent.
