# Comparing with etcd and Redlock

## Problem

The targets are ratios to other systems, and a ratio is easy to improve by driving the other system
badly. The comparison in `peers/` has one workload, one ledger that checks every grant, and one client
process per system. Its current figures are in `docs/performance.md`.

## Choices

- **One client per server.** One volease client holds 2 million leases on 0.026 cores, an eighth of
  etcd's 0.19-0.22. But etcd keeps 4,000 sessions there, so the main row has 4,000 clients, and costs
  0.38-0.44 cores. That in turn favours etcd, whose sessions share four streams. Both rows are reported.
- **No client libraries for the peers.** With valkey-go, a Redlock acquisition cost 11.6 us in the client;
  with one encoded pipeline sent to all five servers, 4.0 us on the same machine and 2 us on an idle one.
- **The same drift margin for all**, so that the takeover lag has the same floor.
- **Two shortest leases for etcd.** Its minimum is 2 s by default (freeze p99 3.47 s), but a shorter
  election timeout allows 1 s (2.11 s). Reporting only the first would have flattered volease.

## Mistakes in the harness

- The ledger reported 3 to 6 overlaps per run on the baseline. It converted a deadline between two clocks
  with two readings, and in an overloaded process a goroutine can wait for over a second between them.
  With the readings bracketed, the same commit under the same takeover showed none in three runs.
- The ledger's first page faults were 23% of the client's CPU in the acquisition phase.
- Adding 250,000 standbys a second overloaded the 8 cores that 3,960 servers shared, and the fleet did
  not recover. The harness now adds 60,000 a second, and the proposer limits its direct confirmations.
- Standbys were first drawn from all servers, not from the holder's pod. With that draw the baseline's
  takeover p99 was 4.1-4.5 s instead of 0.67 s, and it lost 3,000 leases.
- Running two cases at a time understated Redlock: 52,000-54,000 acquisitions per core-second beside etcd, 73,000 alone (one run).
- Thousands of clients on 127.0.0.1 leave no three consecutive ports free. Each now has its own address.

## Gains

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Group renewal and the cheaper event loop, together | Cores to hold 2 million leases | 4.85-5.28 | 0.33-0.43 |
| Prefetching a datagram's records on the acceptor | `BenchmarkAcquire`, us | 15.2-16.5 | 12.9-13.8 |

`journal/decisions/transport.md` and `journal/decisions/clock.md` have the event loop's and the clock's own gains, and `journal/decisions/acquisition.md` those since
the misses below.

## Misses

- **Holding, twice etcd's CPU instead of half.** Each server's tick is five datagrams out and five back,
  0.073 cores for the fleet with warm caches; the target is 0.10. The rest is waking 4,000 loops whose
  memory is cold: system calls 26%, the scheduler 25%, authentication 16% of the client. Coalescing
  wake-ups gained nothing. Renewing at only a majority would save datagrams, but a member's crash would
  then cost a retransmission; it was not built.
- **Acquisition, half of Redlock's rate instead of three times.** Redlock has one round; volease has
  three per volume, each authenticated. Their datagrams alone take the 6-7 us that the target allows.
  Before prefetching, table searches were 30% of the acceptors' CPU.
- **Lookups, 3.7 times etcd instead of 10, and p99 2.8-3.8 ms instead of 2.** Every lookup asks the
  holder (R9), and with 3,960 holders almost every lookup is its own datagram and its own wake-up. One
  hot volume, where they do share datagrams, costs about 3 us per lookup.
- **Freeze with 1 s leases, 1.5-1.8 s instead of 1.2.** All 40,000 takeovers fall within 300 ms and
  hardly share datagrams. The guess was that five acceptors saturate, but ten made it worse (2.0 s), which
  points at the cores that the servers share. This one was not profiled.
