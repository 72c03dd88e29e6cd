# Releasing leases when a process exits

## Problem

A daemon's crash on a live host froze its volumes for 7 to 10 s, even if it was back in 100 ms. The host's kernel knows at once that the
holder has stopped. The target was a new primary for 500 volumes within 50 ms of SIGKILL, at p99.

## The proof

Only the chosen options were built.

| Option | Verdict |
| --- | --- |
| A closed connection or a free port | A running process can close either. |
| PID and start time in a file | In another PID namespace, or with `hidepid`, a running process looks absent. |
| A file lock | Chosen for the library. It needs no PID, survives a pause, and is inherited by `fork`. |
| `pidfd_open` on `SO_PEERCRED`'s PID | The PID can be reused between the two calls. |
| `SO_PEERPIDFD` | Chosen for the agent, whose clients then need no file. It needs Linux 6.5. |

A lock alone is not enough. A copy of the file names a live owner and has no lock, so the content includes the boot ID and the inode. A reboot
cannot be told from a cloned disk, so it proves nothing. `Close` keeps the lock, because other threads may still write.

## The report

One entry names the owner, and the acceptor releases the records of its groups. Storing volumes or cells would put writes on the lease
path (P8), so the entry goes to every acceptor, nearest first. It opens no session, which would cost the client one resynchronization per
acceptor. The acceptor drops the owner's later datagrams, or a delayed propose would block a volume for a first grant.

Keeping a lease for a daemon that restarts behind the agent was built and [removed](../bugs/fixed/bug-136-restart-keeps-token.md).

## Numbers

`BenchmarkFailoverAfterExit`: SIGKILL until the last of 500 grants, in ms, with `GOMAXPROCS=4` and `nice` on 32 shared cores.

| Path | 20 kills, paths concurrently, load average near 48: median, maximum | 10 kills, paths in sequence, newer engine, load average above 120 |
| --- | --- | --- |
| Agent | 42, 86 | 29, 38 |
| `release-exited` | 68, 105 | 34, 50 |
| Restarted daemon | 56, 141 | 51, 78 |

These did not show the target. The benchmark now starts 100 daemons, lets their leases ramp, and kills them 50 ms apart. Three runs at `95e6809`,
on 4 cores that other jobs used at times:

| Path | Median | p99 | Maximum |
| --- | --- | --- | --- |
| Agent | 17, 18, 11 | 29, 31, 17 | 30, 32, 18 |
| `release-exited` | 30, 25, 33 | 43, 37, 47 | 50.3, 38, 48 |
| Restarted daemon | 30, 30, 30 | 49, 43, 43 | 49, 44, 47 |

The earlier miss was the machine's load: before any change, one run had a p99 of 12, 35 and 46 ms. The agent's path, which is only the exit and the
protocol, then had a median of 9 ms. The other two add a process start: `volease version` takes 12 ms, and
`release-exited` 16 ms, 61% of it in the kernel. The only avoidable step was the owner file's `fsync`, 0.6 ms on an idle disk; it is now made only for a file without owners.

In `scenarios/daemon-crash.yaml`, takeover lag is about 200 ms at p99. We first took that for a loss timeout. Those takeovers are exactly the 94 of the kill
*without* a proof, and the lag is the drift margin of 198 ms plus `ExpiryDelay`. With a proof it is under 10 ms in the simulator, and 30 to 70 ms on
real processes, including their start. 1,000 random schedules, in which half of the kills have a proof, had no violation.

## What later tests found

| Test | Result |
| --- | --- |
| A forked child; PID namespaces | No defect |
| An `Acquire` that waits in the agent's socket until its sender has exited | It took over a lease kept for a restart, because the new pidfd was first polled by a goroutine. It is now polled before the request is applied. |
| Delayed datagrams of an exited owner | No defect. Ending its session already voids them: the tests also pass without the acceptor's set of exited owners. |
| An active member misses the report | The takeover takes one review interval, 101 ms. |
| The example store with `SoleWriterFile` | The other copy was primary after 26 to 38 ms, but the connector's watch followed after 0.8 and 2.8 s (10 s leases), with the relay's next round. With a `Lookup` after each failed request, the freeze is 64 to 164 ms; it was 7.7 to 8.6 s. |

## The service address

It is a header field of a server's replies to lookups, and the client keeps it with the server's name. In `held` entries it would repeat per volume,
and through the acceptors it would enlarge lease datagrams.
