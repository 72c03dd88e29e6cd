# The limits under crash loops

For each bounded table: can the entries of dead processes displace or lock out live ones, and does a full table refuse at once without
costing a held lease? The times are those of the default timing. A verdict without a bug number is from reading the code, and was not run.

| Table | Limit | A dead entry lasts | When it is full | Verdict |
| --- | --- | --- | --- | --- |
| Waits of a volume | 1,024 | 8 s from 512 on | Drops the client that has been silent longest | Failed: [1160](../bugs/fixed/bug-1160-exited-watchers-displace-live-watch.md) |
| Waits, waiting clients | 2^23, 2^17 | 8 s and a sweep, from half on | Refuses new waits | Failed: [1161](../bugs/fixed/bug-1161-exited-watchers-fill-wait-table.md) |
| Waiters of a volume | 256 | A heartbeat timeout | Evicts a silent one, or refuses | Holds since [727](../bugs/fixed/bug-727-crashed-waiters-freeze-volume.md) |
| Waiters of an acceptor | 2^26 | The session timeout and a sweep, about 40 s | Refuses new waiters | No displacement. A lockout needs 1.6 million new waiters a second. |
| Sessions of an acceptor | 2^20 | The same | Ignores new sessions | No displacement. A lockout needs 25,000 starts a second. |
| Records | 2^25 | A lease and a sweep | Refuses new volumes | Holds. A restart adds no entry. |
| Tombstones of a record | 16 | A lease | Drops the oldest | Holds. A delayed propose can then block the volume for its own duration. |
| Standby questions | 2^20 | 3 s | The check times out | No displacement, but the refusal is a timeout. |
| Stale candidates, unknown maps | 3 per volume, 16 | | Evicts | Diagnostics only |
| Path reports | 8,192 | 33 s | Evicts from the credential with the most, or refuses | Holds |
| Owners of a monitor | 16,384 | 11 s | Does not answer, so the owner selects another monitor | No displacement. A lockout needs 1,500 starts a second. |
| Slots of a relay | 4,096 | About 10 rounds, which safety requires | Answers without a slot, so watchers ask the holder | No displacement. A lockout needs 120 starts a second in an empty pod. |
| Mirrors of a relay | 1,024 | Until no client fetches it | Does not forward | Holds. The key is an acceptor of the map. |
| Known starts of a relay | 65,536 | | Forgets all, and may log a start twice | Holds |
| Tickets, cached keys | 2^18, 32,768 | | Drops entries that are derived again | Holds. The key is a credential. |
| Claims, watches and lookups of a client | 2^24, 2^24, 2^18 | They end with the process | Refuses at once | Holds |
| Leases of an agent | 200,000 | The keep-alive timeout | Refuses at once | Holds since [729](../bugs/fixed/bug-729-restarted-client-is-refused.md) |
| Sessions of an agent | 8,192 | The session timeout | Refuses at once | Holds |
| Connections of an agent | 8,192 | Until the socket closes | Closes one without leases, or one of the largest client | Holds since [728](../bugs/fixed/bug-728-connection-limit-costs-leases.md) |
| Processes that an agent watches | 128 | Until the exit | Removes the exited ones, or refuses | Holds |

The waiters and sessions of an acceptor, the owners of a monitor and the slots of a relay outlast a heartbeat timeout. They lock a new entry out only at
the stated rates, and were left as they are. With the longest lease of 2 minutes, those rates are about a tenth.
