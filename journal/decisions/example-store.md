# The example as a store with many volumes

The example ran one copy per process with a fixed peer, had no checksums, and had deadlines where it needed timeouts on lack of progress. A team could read it, but not start from it.

## Checksums

| Option | Assessment |
| --- | --- |
| One checksum per block, written beside the data | A crash between the two writes makes the block unreadable. Not built. |
| Two checksums per 4 KiB | A power loss can tear the block, which then matches neither. Not built. |
| A redo log with data and checksum | One sync per write, but it doubles the bytes, and needs a replay and a limit. Not built; it is the next step for latency. |
| Two checksums per 512 bytes | Chosen. It costs a second sync per write, and 3% of the space. |

The old checksum is durably discarded before the write is acknowledged, which takes a third sync since bug 853. If it stayed, a rollback by one write would pass.

The hash is XXH64 and not CRC-32C, because a repair accepts any copy's sector that matches, and sectors that end with their own CRC all have the same CRC.
That repair is safe only if the checksums themselves are current, so a second file repeats their write count, and a tag repeats each of them ([bug 990](../bugs/fixed/bug-990-outdated-checksum-restores-old-data.md)).

A damaged secondary asks the primary to rewrite the range. `Copy.MarkDamaged` would end the session for each range, and a repeated scrub could then abort the resynchronization that it waits for.

## Placements

Package `replica` wants the same peers on every copy. A command that tells each server would miss one that is down, which would later drop the new copy as primary. So only the primary changes the list,
with a version, and exchanges it with each peer. The same call recreates the copies of a wiped server.

## Progress

A write to a socket returns when the kernel has buffered it, so the transport reads the kernel's counters. With acknowledged bytes as the measure, a secondary behind a link of 10 Mbit/s became stale in the first run.
With delivered packets, which also rise during a recovery from loss, it stayed current in 8 of 8. A stall of the disk was not excluded as the cause of that one failure.

## Load

[The decision on load](replicas-under-load.md) has the profiles and each change's gain.

## Following the primary

The connector watched its volume all the time, and after a failed attempt it repeated the request and a lookup every 20 ms. With 500 volumes on a dead server, that was up to 25,000 refused connections per second during the takeover.
It now calls `WaitForHolder` only while a request has failed or is 200 ms old, and repeats at the same primary with a delay that doubles up to 320 ms. That depends on pushes: without them, the first write came 2,715 ms after the grant.
