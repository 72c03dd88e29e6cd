# The known failures of `d0ca6e42` that had no bug file

A reviewer (a model) listed 37 such failures from the journal and the manual. This table gives the state of each. "Fixed" names a test that CI runs; the first
reproductions were not repeated for this table. "No promise" means that the [guarantees](../../docs/design/guarantees.md) or a guide exclude the case.

## Lost data and two primaries

| Failure | State |
| --- | --- |
| The undeleted source of a move serves old data. | Fixed by bug 277 (`TestSourceOfMoveCannotConfirmOtherCopy`). A move of all current copies is open bug 810. |
| A snapshot from during concurrent writes loses one. | Fixed by bug 506 (`TestSnapshotDuringConcurrentWritesLosesNone`). Bugs 811, 902 and 1023 fixed other snapshots. |
| Rolled-back acceptors give two primaries. | Fixed by bug 703 if they reach a peer (`TestNodeWithRemovedKeyLearnsLaterMap`). Otherwise open bug 821. |
| Backups from before the migration give two primaries. | The same (`TestMajorityFromBeforeMigrationLearnsLaterMap`). |
| `cluster recover` declares running hosts lost. | Open bug 822. |
| A holder whose clocks stop reads old data. | No promise: its drift exceeds 1%. It loses no write (`TestSupersededHolderWithValidLeaseAcknowledgesNoWrite`). |
| One volume gets two IDs. | Fixed by bugs 704 and 705 (`TestIdempotencyKeyGivesOneIDInEveryMapVersion`). Old keys are open bug 840. Two creations without a key are two volumes. |
| Under `volease run`, writes can outlast the lease. | No promise: the guide excludes accepted I/O, delegated work and uncontained commands. A blocked exit is open bug 201. |

## Wrong answers

| Failure | State |
| --- | --- |
| `volume list` shows held volumes as `no_majority` in a change. | Fixed by bug 706 (`TestCheckWaitsForMembersThatLackNewMap`). |
| The C header combines the deadlines of two epochs. | Fixed by bug 715 (`TestHeaderNeverCombinesEpochs`). |
| Tokens fall after a downgrade to `27295ca`, or after a wall clock has led. | No promise: the changelog and the guarantees state both conditions, and `WithMinToken` needs neither. |
| Five placements differed after moves, and a releaser won twice. | The first cannot be traced any more. Bugs 991, 995 and 998 have that symptom, and open bug 998 has a marked test. 399 moves on real processes, with a kill or a pause within 120 ms of the start of each `add-copy` and `remove-copy`, left no differing placement. The second is open bug 61 (`releaser-wins-after-crash-of-rival.yaml`). |

## Overload

| Failure | State |
| --- | --- |
| A starved host does not recover. | Fixed by bugs 720 and 721 (`TestStarvedHolderDropsRequestsThatWaitedInItsSocket`, `TestUnreportedStarvedHolderKeepsServing`). |
| The full fleet with fast failover lost up to 98,587 leases. | Reduced by the same fixes. The rest is open bug 512. The guarantees no longer say "a few leases". |
| The full fleet lost leases in surges, power losses and a rack's replacement. | Open bug 58. Bug 1081 was a cause of losses in replacements, but those runs were not traced. |
| Leases of 1 s collapse at full scale. | No promise: P7 needs CPU time, and the sizing table excludes that fleet. |
| `rebalance` and drains left leases behind at full scale. | No promise: both report each failure, and force nothing. Untraced. Their late handovers are open bug 56. |
| Lookups of healthy holders are "unknown". | No promise: P6 permits it. The slow recovery after a surge is marked under open bug 58. |

## Fast failover

| Failure | State |
| --- | --- |
| A failover takes a lease duration. | In a hold-down: fixed by bug 885 (`TestFastFailoverReturnsAfterBurstOfLoad`). With the monitor: **new bug 1084**. |
| All takeovers from one agent were plain, 4 s after short faults. | Probably bug 885. The audit now judges each takeover, which showed bug 1080, now fixed. |
| A member that misses a report keeps the old record. | Open bug 518. |
| A stall of the acceptors suspends volumes that plain leases would serve. | No promise: no term ends, and no majority can talk. The late resumption was bug 742, and the checker now limits it to 1 s. |
| A lapse ends a term that is changing cells. | Fixed by bugs 723 (`TestTermSurvivesStallOfLargeRebinding`) and **1081**. After a skipped map version it is open bug 518. |

## Changes of the map

| Failure | State |
| --- | --- |
| A change finishes onto members that a client cannot reach. | Fixed by bug 713 (`TestChangeWaitsIfLookupClientWouldLoseMajority`). An idle client is open bug 831. |
| A standby that misses the new members cannot win for a minute. | Reduced to 10 s by bug 713, which is open bug 831. |
| A slow disk stops the votes of a changing cell. | Fixed by bug 612 (`TestFailedDisksDuringChangeKeepLease`). The audit's excuse is gone. |
| A holder without TCP loses its leases in a change. | No promise: the network reference requires TCP from every node. |
| A wiped acceptor needs a controller and a majority. | No promise: P4 states it, and an acceptor with an empty disk must catch up before it votes. |

## Frozen volumes and lost terms

| Failure | State |
| --- | --- |
| A wiped copy and a cell restart need `Promote`. | No promise: P9 forbids the grant, because the wiped copy may have had later writes (bug 508). |
| A secondary pauses just before its primary fails. | No promise: it is stale, so P9 forbids the grant. |
| A sole copy cannot repair a bad block. | No promise: no other copy is known to have that block. The read fails (bug 188). |
| A crash in a resynchronization, the upgrade from `4ef5e91` and a cell restart need `Promote`. | No promise: P4 needs a known generation or a complete copy, and this state equals that of bug 441. |
| A contested new term ends if a member fails while a crashed holder's record blocks another. | The cause of open bug 60's second case, and marked there (`TestContestedTakeoverOutlastsRecordOfCrashedHolder`). |
| An abandoned lease returns to its holder under partial partitions. | Open bug 1260 (`TestLastHolderYieldsAfterPartialPartitions`). |

## Security

| Failure | State |
| --- | --- |
| A server credential can take any free lease, or confirm an ended one. | No promise: the assumptions require its holder to follow the protocol. |
| Clients that share a credential can forge each other's answers. | No promise: the assumptions and the Kubernetes guide state it. |
| Traffic is not encrypted, and the example and the metrics have no authentication. | No promise: their guides state it. |
