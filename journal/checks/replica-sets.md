# Independent check of replica sets

A checker (a model) that did not write package `replica` or the example store tested their [promises](../promises.md#replica-sets-and-the-example-store).

## Method

Five acceptors with a lease of 1 s and four `host` processes ran 24 volumes of 4 MiB, eight each with one, two and three copies, on three shared cores.
A separate client, which is not in the repository, called the store over HTTP. It wrote unique rising values, repeated no failed write, left volumes idle, and also read from former primaries.

Each episode either had ten random actions, or restored one server's directories, state file or both from a snapshot. The actions were kill, restart, pause, SIGTERM, drain, a kill of all servers,
a restart of two to five acceptors, and moves of copies. Some of these episodes began with the wipe of a server. A restore overlapped no other fault, and its snapshot no write.

A read had to return a written value, at least as new as every write acknowledged and every read finished before it began. After each episode, every volume had to have all copies current within 75 s, with equal data files.

## Results

| Build | Seed | Episodes | Acknowledged writes | Reads | File comparisons | Wrong reads | Unequal files | Frozen volumes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `32d5cd4` | 1 | 9 | 20,458 | 6,378 | 223 | 0 | 0 | 23 |
| `32d5cd4` | 2 | 24 | 118,190 | 36,925 | 658 | 0 | 0 | 15 |
| With both fixes | 1 | 9 | 48,138 | 15,472 | 245 | 0 | 0 | 3 |
| With both fixes | 2 | 24 | 64,016 | 22,200 | 676 | 0 | 0 | 2 |
| Mutant: no write is marked | 2 | 6 | 4,965 | 1,407 | 72 | 82 | 45 | 0 |
| Mutant: a missed write keeps the copy current | 2 | 5 | 3,083 | 1,432 | 60 | 0 | 0 | 0 |

The mutants ran for 40 s with 12 volumes. The check detected the first and missed the second, so it can fail, but is weak evidence against stale grants. A frozen volume got no final reads.

- In the first two runs, servers exited at their start ([bug 487](../bugs/fixed/bug-487-state-file-locked-after-kill.md)) and stayed down.
- In all five later freezes, a wiped copy was still a member when the cell restarted. G4 then needs the operator's promotion, as documented. A primary keeps a failed member until a request or a finished rebuild needs an advance. That became [bug 508](../bugs/fixed/bug-508-wiped-member-freezes-volume.md).
- Five times, the final placement differed from the client's expectation after moves under faults. The cause was not investigated.
- Reading the code found [bug 486](../bugs/fixed/bug-486-snapshot-passes-for-current.md). It found no fault in the equal versions of `attachMirror` or in repairs with three copies.
- One suspicion was later confirmed as [bug 507](../bugs/fixed/bug-507-mirrored-write-hides-rollback.md): a mirrored write can raise a rolled-back copy's counter just before the copy stores that it is rolled back. A crash of the primary in between would hide the rollback.

The reproductions of bugs 441 to 444 and 450 to 458 passed on `32d5cd4`.

A pair of `4ef5e91`, on acceptors of that release, was upgraded in the order secondary, primary, connector, and lost no data. It had one current copy after the first step, and served nothing between
the second and the third. The changelog prescribes stopping all three.

## Deleted tests

| Test | Verdict |
| --- | --- |
| `TestRepairFromPrimaryThatStoppedDuringAdvance`, `TestRepairFromSecondaryThatStoppedDuringAdvance`, `TestRepairAfterRestartDuringOwnAdvance`, `TestFailedReadKeepsTermAfterFailedAdoptionAndWrite` | The behaviour still applies, and they are restored. |
| `TestRepeatedAdoptionSendsAdvancedGeneration` | It is obsolete, because the periodic message carries no generation. |
| `TestSourceOfMoveIsStaleAfterCellRestart` | It was an expected failure. The case is not fixed, and is a documented limit. |

The replacements of the former repair, disk and failed-adoption tests assert the same outcomes, with two differences. A failed read now yields only to a standby, by design.
`TestOlderGenerationDoesNotRepairMirroredWrite` has only an indirect successor. The other rewritten tests were not compared.
