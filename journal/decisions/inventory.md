# An inventory instead of the expiry log

Problem: acceptors logged expired leases in memory, and copied, compared and repaired those logs, to count the volumes without a primary
([census.md](census.md)). After about 2,100 lines, restarts and cell changes still lost or invented entries (bugs 225, 227, 261, 309, 382, 383, 397 and 411).
A frozen and a deleted volume differ only in intent, which a diskless acceptor cannot keep. Nothing remembered a name either (bug 67).

## The file

It is the ID file of `volume import`, so existing ones open unchanged.

| How `volume create` adds a row | Result |
| --- | --- |
| Rewrite the file, as the import does | The import took 11 s to repeat 2 million rows. Not built. |
| A database or an index beside the file | Fast, but users edit the file, and the index could disagree with it. Not built. |
| Append, and let readers skip an invalid last line | A reader cannot tell a torn write from a mistyped ID, whose name would then get a second one. Not built. |
| Append the row as a comment, sync, and replace the `#` | Chosen. A torn write is a comment for every reader. |

The search for the name reads it from each ID's text without verifying the checksum.

## The idempotency key

An ID from the name alone would give a recreated volume its predecessor's generation, so the caller supplies a key. A derived ID skips the search for
the cell of its pair of racks, because that cell changes with the map, and it takes no default location, because that differs between hosts.
It still changes if the replicas' pod is assigned to another one between two calls.

## The check

Looking up every volume would put millions of questions to the holders. Looking up all volumes without a live record is slowest in a large outage,
when the answer matters most. So a volume is free if a voting majority has answered and nobody has a record; only the doubtful ones are looked up.
Each acceptor's status is read before and after its keys, because a missing record proves nothing during a restart wait or under another map.
Digests would save the download, but differ whenever one held volume is missing from the inventory. They were not built.

The first version looked up overdue volumes too. With 2 million of them, that took 18.7 s; without those lookups, and with one hash table in place of a map and two
slices, it takes 6.1 s. With every volume held, the table and the acceptors' ordering of their keys cut the command's CPU time from 7.0 to 13.6 s down to 4.5 to 5.2 s.

The price is that `status` no longer names the server that last held a frozen volume. The alert for failed holders uses a counter per cell, which nobody copies.

## The periodic check

Inside an acceptor, a check of 2 million volumes would take seconds of CPU and hundreds of MiB from the lease path. With a collector in the controller alone, the status
page would never have a result. So the controller checks, and sends the counts with their age to the acceptors, which drop them after 90 s plus three
times the duration of the check ([bug 1132](../bugs/fixed/bug-1132-slow-inventory-check-is-dropped.md)).

## Deletion

A voting majority must know no holder and no standby. Requiring every member would refuse a deletion right after `Release`, and whenever a member is down.
An acceptor frees the generation one restart wait later, under the rule for evicting idle ones, which has the effect of a restart on that volume. Safety therefore
does not rest on the first check. A minority that missed the deletion cannot spread the generation, because G6 needs a majority that knows it.
Token floors stay, because an import or an idempotency key can produce the same ID again.
