# The state file and the migration

## Problem

Paxos on the map needs voters that never forget a vote. Operators wipe state directories and restore them from backups, and bugs 65, 368 and 389 showed that
comparing maps with peers cannot detect that. Clusters with a map store must also reach the new design without losing a lease, although their servers cannot decode map format 4.

## The state file

The options were reasoned, not built. `internal/support/statefile` tests the chosen one against each kind of restore.

| Option | Why it fails |
| --- | --- |
| An ID in a separate file | A restore of the map alone keeps the ID. |
| The inode number alone | ext4 reuses it, so old content can be copied into an inode with its recorded number. |
| Inode number, generation and birth time | A backup of hard links keeps all three. |
| The same, and truncate the replaced inode | A crash between the rename and the truncation leaves that backup valid for good. |
| **The same, with a link to the replaced inode that the next start truncates** | Only snapshots, and a directory that is renamed away and back while the acceptor is stopped, go undetected. |

A version costs three writes: the promise, the acceptance and the map. A restart writes nothing. A map is now synced before it is enforced, so an acceptor with a
stalled disk keeps its old map. It reports the stall after 4 s, and controllers then count it as unresponsive. They exclude it although it answers its peers ([bug 503](../bugs/fixed/bug-503-failed-disk-is-never-excluded.md)).

`ephemeral_state` first drew a new ID at each start. That needed a controller that recovers by itself, which could [fork the chain](../bugs/fixed/bug-502-ephemeral-controller-forks.md).
It now only permits the file system.

## The migration

Upgraded acceptors vote from `cluster.map`, and keep that file until their first promise, so a rollback works until then. The first commit is irreversible.

| Who makes that commit | Outcome |
| --- | --- |
| The controller, once all acceptors are upgraded | Rejected. Old servers would lose their leases at the next change of a cell. |
| A command that relies on the operator's word | Rejected. One forgotten server has the same effect. |
| **`cluster start`, which refuses while an old server is alive** | New servers set a header bit that old acceptors ignore, and the acceptors list the servers without it. |

The bit is one that only acceptors used, because a new one would have added a byte to every request. Lookup clients have no session, so the command cannot see them.
If an old server appears later, controllers begin no change of a cell in which it holds a lease.

A backup of a state directory from before the migration has no ID, and at first voted under its old map until a peer reached it. It now
[needs a majority of all acceptors](../bugs/fixed/bug-501-backup-from-before-migration-votes.md) once.

## Distribution

A request names its base map by hash, and carries it only for an acceptor that lacks it. A commit therefore sends each acceptor one map instead of four.
`go test -run '^$' -bench Commit ./internal/node/acceptornode` measures it.
