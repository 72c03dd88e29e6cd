# Upgrades from a release

## Problem

Commit `4b947d8` is released. Its stored files must open unchanged and its nodes must interoperate with later ones, but
the upgrade runbook was tested only by restarting one build, with `dpkg` doing nothing.

## Options

| Option | Outcome |
| --- | --- |
| Commit the release's binary | Rejected: 30 MB per architecture. |
| Record its datagrams and replay them | Rejected on paper. It tests decoding, not whether a mixed cell grants, relays and hands over. |
| Commit the files that it wrote | Chosen for the formats: `TestStoredFilesOfRelease`, 5 s, without Git. The signed map fixes the addresses, so the test locks them. |
| Build it from Git and run the runbook | Chosen for the protocol: `TestUpgradeFromRelease`, about 100 s, skipped without the history. |

The servers are agents, because one Go test cannot link two versions of the library. The run upgrades acceptors first in one
cluster and servers first in another. After each of six steps it checks renewals, lookups and watches on every host, both
command lines, and transfers. With mixed servers it also kills one agent of each version.

## Findings

`volease drain` exits with 1 if a lease moved to the server a moment ago, because no standby has registered with the new holder
yet. On a busy server that would stop the rollout. The runbook repeats the drain once, which works with the release's agents too.

One run reported two holders, for a single poll and on a volume that had just been transferred. The test's daemon had applied a
`KeepAlive` response that the transfer overtook, which the manual tells clients to ignore. Transfers now exclude running polls, so
any `STATE_HELD` after a transfer still fails the test. A build with another datagram version fails it too.

## From wire format 1

`27295ca` and its successor drop each other's datagrams. A cell's majority must therefore restart, and then casts no vote for 10.1 s.

| Option | Freeze with 10 s leases |
| --- | --- |
| Roll the acceptors, then the servers | As long as the rollout. |
| Stop the servers, and restart everything | At least the restart wait, 10.1 s. |
| Restart all acceptors, and all servers 6 s later | Chosen: 4.20 to 4.25 s for 300 volumes on 14 local processes. Every holder has 6.8 s left, so it stops by a release. |
| The same, but let the leases expire first | 0.3 to 3.3 s on paper, but only if all servers restart within 0.3 s, and every application sees a lost lease. |

Safety needs no code for old nodes. To each version the other's acceptors are down, and an upgrade is a restart with its wait.
Tokens rise because a new acceptor's floor is its wall clock in microseconds, above anything that the release issues.
`TestMixedWireFormatsAreSafe` runs three fixed orders and a random one. A downgrade makes tokens fall, so the audit's
`mixed-versions` now only upgrades, one acceptor per round, and judges only safety.

One run reported two holders, both on the release, for a single poll 2 ms after a handover. It was the race described above, this time
with `Release`. The test's daemon now ignores a lease from when it releases it.
