# An acceptor enforces a map before it writes it

## Problem

An acceptor enforced a map only after its write. A cell whose majority had slow or failed disks had no quorum in either epoch, so its leases ended
([bug 612](../bugs/fixed/bug-612-failed-disks-during-change.md)), and P8 did not hold during a change.

## Options

| Option | Result |
| --- | --- |
| The controller tests the disks before a commit | It already waits for a disk that has failed a write. A disk can fail after any test. |
| Keep the synced state, and a second, newer map beside it | A prototype fixed the bug. Every reader had to choose one of two maps, and a request could be checked against the older one while the newer was in force. |
| One state in memory, written behind | Chosen. Readers see one state, and each write stores the newest one. |

## Why it is safe

- **Leases.** A signature proves that a version was chosen (M3). An acceptor that restarts with an earlier map sits out its restart wait, and has no records.
  It then equals a restarted acceptor that never got the later map.
- **The drain (M4)** is the only promise that outlasts a restart: no lease of an earlier version is supported again. So the reported version is the older of
  the map that was enforced one restart wait ago and the synced one. Both are in one chain, and the older one has both properties.
- **Votes on maps.** A reply leaves only after a write of its state or of a later one. A later state has a higher promise or a later map, and so keeps the vote's meaning.
  A vote that is written after its request has failed equals one whose reply was lost.
- **Mixed releases.** The acceptor itself limits the drained version, so a controller of `d0ca6e42` needs no change.
