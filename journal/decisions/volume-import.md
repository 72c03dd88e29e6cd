# Bulk import

An existing fleet needs 2 million IDs. `volume create` starts one process per volume, and a retry gives a volume a second
lease, which means two primaries.

| Option | Result |
| --- | --- |
| Derive the ID from the name and keep no state | Insufficient. The home follows the replicas, and the cell follows the map's racks. After retiring 2 of 20 racks, 891,352 of 1,000,000 derived IDs differed. |
| Append to the output and resume after a crash | Not built. A consumer can read a line that a power loss then removes, and a torn line needs repair. It would save at most one run of about 15 s. |
| Copy the output, extend it and rename it, under a lock | Chosen. No new ID is visible until all are written and synced. |

The random part is still derived from the cluster ID and the name, so the same map and list reproduce a lost file.

Measured against 40 running acceptors in two pods, on 32 cores with a load average of up to 29:

| Run | Time | Peak memory |
| --- | --- | --- |
| 2,000,000 new volumes, three runs with identical output | 17.1, 13.7 and 14.1 s | 200 to 213 MiB |
| The same list again | 11.0 s | 250 MiB |
| 1,000,000 known and 1,000,000 new, after a SIGKILL and that map change | 13.3 s | 207 MiB |

The last run kept the first million lines and left one ID per name.

The first version gave a second ID to a name in another Unicode normal form or with a trailing NUL, and accepted an empty
export. Names are now compared in NFC, and the other two are errors.
