# The cost of an acquisition

## Problem

Loading 2 million volumes on 3,960 servers cost 23 to 27 us of CPU each, in the holder and five acceptors. Redlock takes 14 us
when it runs alone (18 to 19 beside another case), and the target is a third of that.

## Roofline

A server's 505 volumes need one round of prepares, one of proposes and three group renewals (R7), each with five members: 80 datagrams,
half of them full. A volume is five proposes of 14 bytes and five acceptances of 2. Unit costs are from a busy virtual machine.

| Item | Unit cost | us per acquisition |
| --- | --- | --- |
| 45 single and 35 segmented datagrams per server | 5.5 and 2.7 us | 0.7 |
| Two tags per datagram | 0.35 us; 1.1 us if full | 0.2 |
| 10 entries encoded, decoded and applied | 50 ns, estimated | 0.5 |
| Two cache lines per acceptor | 13 ns if the misses overlap, otherwise 240 ns | 0.1 |
| 490 new bytes: five records, a `Lease` and its event | 2.5-3.1 us per page fault | 0.4 |
| Sum, if no node ever sleeps | | 1.9 |
| 30 wake-ups per server, if all do | 30 us | 1.8 more |

The result below is 10 to 12 us, three times the second floor. Of the client's 7 us, cache misses are about 25%, system calls 20% and page faults
15%. Of the acceptors' 4 us, the table and system calls are about 30% each.

## Changes

`volease-peers measure volease --phases acquire`, the client on 8 CPUs and the cluster on 16 of an idle machine. Each row adds to the one
above; a range is three alternating runs.

| Change | Per core-second | Cluster, us | Client, us |
| --- | --- | --- | --- |
| `e64e665` | 37,100-44,200 | 8.5-8.9 | 14.2-18.0 |
| Dense records behind a 4-byte index. The sorted table had copied each slot eight times into new pages | 49,600-56,600 | 6.0-6.7 | 11.7-13.5 |
| Repeated entries: 14 and 2 bytes instead of 21 and 6 | 55,200-60,400 | 5.2-5.8 | 11.4-12.4 |
| `slab.Keyed` in place of three Go maps; one array for a `LeaseSet`'s events | 64,600-70,000 | 5.1-5.5 | 9.2-9.9 |
| `UDP_SEGMENT`, with padding | 62,900-72,400 | 5.3-5.9 | 8.5-10.0 |
| Refilling a member instead of dissolving the group ([renewal.md](renewal.md)) | 74,500-82,400 | 4.4-4.9 | 7.7-8.6 |
| Index buckets of one cache line in place of linear probing | 80,800-86,300 | 4.1-4.4 | 7.5-8.0 |
| The acceptor defers a burst of bulk acquisitions by 1 ms (`15b03cc`) | 85,700-98,800 | 3.6-4.1 | 6.5-7.6 |
| Prefetching the client's volumes: removed | 83,600-93,300 | 3.8-4.3 | 7.0-7.7 |

- Part of the fourth row is a threshold. The client now allocates too little to start a garbage collection in this phase, and that collection was 1.4 us.
- Segmentation shows no gain in this table. With 4 CPUs each for client and cluster it took 70,600 to 84,700 (one run each), and the
  messages from 440,000 to 290,000, so it stays.
- The slow start for narrow links (`7dfedea`) came later. Above a round trip of 1 ms it splits the proposes into about three rounds:
  85,000-87,900 to 78,100-82,300 on 4 + 4 CPUs.

## Wrong guesses

- **The maps would be most of the client's 1,430 bytes per lease.** They were 110. The `volume` is 576 and the `Lease` 224. Allocating a
  standby's 184 bytes on demand would save an estimated 3%, for a nil check at some 30 places; not built.
- **Reading a new page is free.** It maps the zero page, and the first write then faults again and interrupts every other CPU. That was 10% of
  the client until new index pages were cleared first.
- **Prefetching would remove the client's cache misses,** as it does the acceptor's. Loading volumes ahead of attempts, replies and group
  renewals gained 7% with one client (one run) and nothing with 3,960. The five replies often arrive in different iterations.
- **The denser table would need less memory under churn.** Five acceptors went from 465 to 630 MiB with the same live heap, because the old
  table's garbage had been discarded pages. With `GOGC=30` they need 507 MiB. Three pairs of runs on a busy machine were 5 to 13% slower with it,
  but more so in the client, which it does not affect.

## Leases lost while loading

With 4 CPUs for the client, some runs lost all leases of one or two servers. The guess was a large debt of garbage collection assists, but
a profile showed them evenly spread. An execution trace showed the loop's goroutine *runnable* for 1.0 s. A dedicated mark worker had
readied it, after scanning its stack or paying for its assist, on the worker's own processor. That worker gives its run queue away only once,
after 10 ms, and other processors steal only when they are idle. The mark phase of the 3 GB heap outlasted the first grant.

A loop without allocations would not help, since its stack is still scanned. After a grant, a runtime timer now checks the loop every 250 ms until it
finds it parked. If the loop is stalled it stops the world for a moment, which restarts the worker. On `e64e665` with tracing on, in
alternating runs, 7 of 14 lost leases without the watchdog and 0 of 14 with it.

Three of those 14 still had a stall above 600 ms. The watchdog does not cover a loop without a recent grant, and its timer can be on the
worker's processor too. Covering every tick would add a runtime timer to each, about doubling the cost of holding. A term with the default duration
outlasts a stall of 3.8 s.
