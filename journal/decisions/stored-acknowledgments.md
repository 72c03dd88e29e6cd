# Every member stores the outcome of a write

A copy that returns with a write that the primary lacks must be overwritten if that write was interrupted, and kept if it was acknowledged
([bug 1023](../bugs/fixed/bug-1023-rollback-of-last-write.md)). After one round trip, a secondary has the same disk in both cases, and the
rolled-back copy has no trace of the write. No exchange at their return can therefore tell the cases apart.

| Option | Result |
| --- | --- |
| Refuse every copy that is ahead within a term | Each crash during a write can need an operator. |
| Adopt the later writes of that copy | The primary may have answered reads of those blocks, or overwritten them. It would need the extents of the last writes, a durable record of all served blocks, and a new callback, and still could not adopt those. |
| The primary syncs its counter before it sends | It costs a sync and no round trip, but reveals only a rollback of that primary to a time before the write began. |
| Send the outcome after the acknowledgment | It shortens the exposure to a round trip at the same CPU cost, and does not end it. |
| Store the outcome on all members first | Chosen. It is the only one that was built. |

The first sync of the counter must stay. Without it, one copy could store the outcome while a power loss lowers the counter of another, which
would then pass for a rollback. A member that misses the second call becomes stale before the acknowledgment, so the generation reveals a rollback instead.

## Cost

The example store with two copies on ext4 loop devices served 1,500 serial writes of 4 KiB through NBD (`qemu-img bench -w -d 1`). Both builds ran
alternately five times, on four shared cores. The CPU time is that of both servers.

| For each write | Before | After | Change in each pair of runs |
| --- | --- | --- | --- |
| Latency | 2.7-3.7 ms | 3.7-4.5 ms | +22 to 36% |
| CPU time | 2.6-3.4 ms | 3.8-4.5 ms | +33 to 53% |

Six earlier pairs on a saturated machine went from 3.4-8.0 ms to 4.6-18.2 ms. A longer link adds its round trip, and a slower disk its sync. Reads and leases cost nothing more,
and a term's first write already had both steps. The fix was kept, because the alternative loses an acknowledged write.

## Checks

Four runs of random faults on four real servers, with power losses and disk errors, verified 38,000 writes. No read was wrong, and every volume became current
without an operator. In two runs, 17 requests failed with `EIO` during injected device errors, as they do when the primary cannot read and has no standby. Earlier builds
show that too. Rolling upgrades from `d0ca6e42` with power losses passed.
