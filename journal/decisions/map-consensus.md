# The acceptors choose the map

## Problem

The [first design](reconfiguration.md) rested on a map store that never goes back, and on operators' statements. After about 40 patches, restores still gave two primaries
(bugs 65, 368 and 389), and commands reported changes that had not happened (430 and 439). A cell whose member died stayed degraded until a person acted.

## Options

| Option | Result |
| --- | --- |
| More checks of the store | Each check closed one trace and refused some valid command (bug 388). A store that went back without a trace stayed undetectable. |
| Paxos among the acceptors, with an ID per state directory | Chosen. Nothing is left to restore, and a directory that may have forgotten a vote is a new voter. A wiped acceptor and `key deny` now need a majority of all acceptors. |

## Choices within the design

All figures are from the deterministic harness, with 10 s leases.

- **No limit on the cells of a wave.** The first guess was 32. Each wave costs a restart wait, so the limit would multiply the duration of a large change. It was not built.
  Without it, replacing a rack among about 100 acceptors took 21 s in four layouts and 32 to 33 s in two, including the new acceptors' restart wait.
- **One member per cell and wave.** No lease then depends on a joining member (bug 137), and the probe version could go. The cost is that retiring a pod takes five waves instead of one.
  The scenarios `retire-pod` and `grow-and-shrink` no longer finished their changes, and were lengthened.
- **The statement of M7 is stored per acceptor, not per cell.** A cluster without spares can then record it first and get replacements later, and any controller finishes the recovery.
- **A pod's outage has its own rule.** The limit of 10% would let the controller replace a whole pod of a cluster with more than ten. The timers also stand still during an outage, or the last acceptors to boot would be excluded.
- **One unresponsive old member does not delay a drain.** Waiting for all would block every change of a cell while one member is down, and a repair while a second has failed. Skipping two
  revives a retired majority after one rollback, as `TestChangeWaitsForFourthOldMember` shows.
- **An accepted proposal keeps its signature.** Replies are authenticated only by the keyring, so its holders could otherwise have had any body signed.
- **`signing-key use` commits twice.** A controller with the previous key may sign the first version, but cannot take part in the second.

## What failed

A command that had nothing to change first read from a majority, and then succeeded. Killing `map apply` at every step showed the flaw: its proposal stayed accepted at a minority, the
undo reported success, and a later ballot completed the proposal. Such a command now needs the answers of all voters, or commits an unchanged version.

## Size

The code that this design replaced had 4,650 lines, and the target was half of that. Without tests, it has 4,149: the packages `consensus`, `controller`, `operator` and `statefile`,
`membership.go` and `declare.go` of `placement`, `commit.go` and `map_file.go` of `control`, `statedir.go` of `acceptornode`, and the commands' `cluster_start.go`, `controller.go`, `operator.go` and `map_apply.go`.
A review removed the callbacks of a publication, a separate entry for the migration and duplicate helpers, but its [fixes](../checks/recovery-and-migration.md) added 63 lines more than that.
The three main packages alone have 2,864 lines. They also do what the first design left to a person, and the review found no further mechanism that could go without a documented behaviour.
