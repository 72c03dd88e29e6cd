# Replica sets and the write-intent bitmap

Package `replica` assumed one fixed pair, and kept what it knew about the other copy in memory. That lost writes when a copy was replaced
([bug 441](../bugs/fixed/bug-441-replaced-copy-confirms-stale-copy.md)), and left one current copy after every handover ([bug 450](../bugs/fixed/bug-450-handover-makes-copies-stale.md)).
Only the chosen options were built. The others were rejected by reasoning.

## Who may confirm a winner

Each copy stores the IDs that may have its generation ([G1 and G4](../../docs/design/protocol.md#generations)). The price is that all members must run once the cell has forgotten a generation.
Directories of `4ef5e91` have no IDs, and neither do copies that are initialized separately.

| Option for the unknown member | Assessment |
| --- | --- |
| Any copy with a generation answers for it, as before | Keeps bug 441 for a copy that was replaced before the upgrade. The model finds it. |
| An operator names the other copy | Every volume needs a manual step. |
| A copy with the same generation answers, or with the one before an unfinished advance | Chosen. The old code advanced before it filled a replacement, so a replaced copy has a lower one. |

One old state needs `Promote`: a crash just before the last step of a resynchronization, followed by the upgrade and a restart of the cell. It cannot be told from bug 441.

The model in `model_test.go` runs the production rules for three copies, from five initial states. With three advances it has 6.0 million states and takes 37 s, so CI runs two.
It treats the cell as one register that can forget.

## What differs between two copies

| Option | Assessment |
| --- | --- |
| One bitmap on the primary for each absent copy | After a handover, the new primary does not know what a third copy has missed. |
| Each copy marks its own writes, between checkpoints that equal copies store together | Chosen. Any two copies differ at most in their marks since a common checkpoint, also after a rollback of one. A first write to a region costs one commit on each copy, in parallel. |
| Clear the bitmap before a handover | Needs a commit while writes are stopped, and misses `Lease.Transfer` and drains, which the package does not see. |
| Secondaries count their writes, and equal counts mean equal data | Wrong if a store splits a write into several calls of `ApplyWrite`. |
| The former primary tells its successor which copies had all writes | Chosen. It is in memory and needs no commit. After a crash the bitmaps apply. |

A member that differs only by interrupted writes stays in the set during its resynchronization, unless a read touches such a region.
The record of served blocks in memory was kept for repairs: every region that was busy at a crash is marked, so the bitmap alone would refuse repairs that `4ef5e91` made.

## The write counter

Syncing a counter with each write would double the synchronous writes. It is written to the page cache only, where a snapshot sees it. A power loss can lower it,
and the copy then waits for a witness that has just answered, which costs time but no data.

## The state file

bbolt stores the state of all copies. Its `Batch` closes a batch after a fixed delay, so batches queue behind a slow commit; 30 lines of group commit replace it.
The copy's ID stays in its directory, or an emptied directory would inherit a generation from the state file.

## The old API

`Peer` has three calls with fixed arguments. New fields in `Session` would be lost by a transport that copies it field by field, so reports, updates and each write's extent
travel in the opaque `Session.ID`. `Open` is then a `Host` with one copy and another transport.

## Costs

A daemon with 100 primaries per server on `Open`, four servers on three shared cores, ext4, one run each:

| `fsync` calls for state | `4ef5e91` | With replica sets |
| --- | --- | --- |
| A server is killed | 990 | 1,176 |
| It returns | 990 | 2,890 |
| Fail-back | 1,126, and 95 resynchronizations | 1,126, and none |
| 4 s without a fault | 0 | 420 |

The return costs the rebuild marker, the checkpoint and the union. The last row was marks that were cleared after 5 s and set again, so `Open` now clears them after 5 minutes.
With 500 primaries per server and 500 ms leases, that daemon overloaded the three cores and lost its leases; [a later run on 8 cores](replicas-under-load.md#many-volumes-on-open) compares it with `4ef5e91`. Such a server needs a `Host` with a state file.

`BenchmarkHandover` runs two hosts and their cell in one process. On three cores, 500 simultaneous handovers stall writes for 218 to 389 ms at the 99th percentile (six runs),
and no function dominates its profile. Storing the tokens in adjacent pages of the state file gained nothing measurable (246 and 303 ms).

## What the tests found

- `WaitForPeers` returned before a rolled-back copy had stored the end of its resynchronization, because its generation had never changed. A stop at that moment froze the volume.
- A directory that moved from `Open` to a `Host` kept the placeholder name of its peer, and the host called it.
- When all disks were overloaded, healthy secondaries exceeded the peer timeout, and their resynchronizations added load. A `Host` now extends the timeout during the local write.
- The first random fault test passed with two safety steps removed, because each block was soon overwritten. With pauses and delayed resynchronizations it detects
  one of them in 4 of 6 seeds. The other, a checkpoint that clears too much, has its own test.

## Suspensions

A term has two checks. `checkHeld` tells whether it has ended, and `checkValidity` whether it may answer or change its state. The second waits outside the state's lock and the fence, because a successor needs both for G4 and for its session.
A write that has passed the first check may reach the disks during a suspension, as it could after an expiry. It is acknowledged only after the resumption.

A successor's session releases the suspended term. Its requests would otherwise wait until the lease expires, although the term cannot resume.

Removing only the check under the state's lock loses no data in any history that we could construct: the late state has the union, and its publication still needs a valid lease.
So that mutant is detected by a test of the state in `replica`. The mutant in `test/replicas` treats a suspended term as valid in every check, and `qemu-io` then reads old data.
