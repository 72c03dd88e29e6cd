# The state of copies must survive or reveal damage

One zeroed sector of `state.db` lost an acknowledged write (bug 700). The requirements were: no silent return to an earlier commit, no panic,
no refusal after a torn write, and one commit for many volumes.

A torn commit and a damaged one have the same bytes. So a format with one instance of a commit must either accept a rollback or refuse after a
power loss, unless something durable tells that the commit was complete.

## Options

| Option | Result |
| --- | --- |
| bbolt with a checksum per record, and a check of both meta pages | Not built. A damaged branch page can lead to an old, valid record. Damage to pages panics, and an unreadable sector of the mapping is a SIGBUS. One sector still stops all volumes. |
| Two slots per record, updated in place | Not built. A burst of 500 records is 1,000 scattered writes, and records of up to 22 KiB need an allocator. |
| A log that is compacted by a rename | Not built. The compaction needs free space, so a full disk would stop all copies. |
| **A log with two instances of each block, compacted within the file** | Chosen. One sync per commit, where bbolt took two. Any one sector can be lost without an effect. |

The header has the end of the synced commits, and is written after the sync. A missing block before that end is a refusal.
The sweep found a mistake in the first version: a truncation removed the later header together with the last commit. A file that ends before its second header is now refused.

The files in a copy's directory follow the same rule. A slot has its record twice, and the write counter has two blocks.

## What stays undetected

- A power loss that keeps the header from the disk, together with the loss of both instances of the last commit, which are 64 KiB apart.
  The header's write starts at once, so the power must fail within the disk's write-back delay. Slot files have the same limit for both halves of a slot.
- A bit that flipped in a bbolt record, or in a file of `4ef5e91`, before the migration. Discarding all write-intent marks would compare every volume
  during the upgrade, and still not protect the generation.

## The write counter as a floor

A record states the write counter, to reveal a directory that was restored without the state file. The counter was never synced, and counted only while
the boot ID was the same. A remount then looked like a rollback (bug 760), and a reboot hid one (bug 852).

- A mount ID beside the boot ID would hide each rollback to a block snapshot, which needs a remount.
- A floor from the last checkpoint would miss a snapshot from before the copy became the sole one.
- **The counter is synced before a record states it.** A change of the state then takes two consecutive syncs, as with bbolt, but only the second is shared.

The counter in turn has the record's revision, which reveals a restored state file.

## Measurements

`BenchmarkHandover` moves 500 volumes at once. Both hosts and the acceptors shared 4 cores and one virtual disk with ext4, on a loaded machine. The builds ran alternately.

| Build | Median stall in ms | 99th percentile in ms |
| --- | --- | --- |
| `d0ca6e42` | 348, 337, 365, 298, 284 | 773, 673, 853, 639, 586 |
| The log, without the counter's sync (last two rounds) | 333, 267 | 720, 554 |
| The log and the counter's sync | 481, 389, 474, 410, 378 | 1,064, 865, 1,073, 933, 730 |

The log is as fast as bbolt. The counter's sync adds about 30% to such a burst.
