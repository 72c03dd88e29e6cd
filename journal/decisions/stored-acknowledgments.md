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

