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
