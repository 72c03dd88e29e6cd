# Independent testers of `d0ca6e42` and of its fixes

Each tester was a model that had not written the code, and ran unchanged programs as separate processes, on 3 to 10 CPUs of a busy machine. Every find has a bug file.

## Testers of the release

| Part | Finds | What held |
| --- | --- | --- |
| Recorded histories of the core | 870, 871 | 19 histories with 252,755 terms, including `volease run`, denials, recoveries and agents of `4ef5e91`: no overlap, stale answer, lost generation or falling token. Two of 109,706 handovers were late, under concurrent faults. |
| Package `replica`, the example and the agent | 850 to 857, and the leads 880 and 881 | About 600,000 writes under faults, with three copies, 1,200 volumes, wipes and a rolling upgrade from `4ef5e91` |
| The operator's tools | 854, 860, 862 to 868 | 1,630 s of random faults with moves and handovers, 12 disturbed rotations, 169 drains and 80 variants of files |

The history checker judged the promises about overlaps, tokens, lookups, restart waits, generations, handovers, grants, fast failover, denials and disk writes. It excuses liveness
on saturated CPUs, and judged nothing about the store, the inventory or the commands' exit codes.

## Testers of the fixes

| Fixes | Regressions | Missed variants | What held |
| --- | --- | --- | --- |
| The map and membership | 910 | 911, 913 | Four rolling upgrades and downgrades lost no lease. Six histories with 61,594 terms had no overlap. |
| Storage | 900, 901, 906 | 902, 904, 905 | 123,000 writes under random faults and upgrades |
| Clients, fast failover and key commands | In 741 | In 860 and 864 | Five histories with 39,979 terms. Of 6,000 random schedules, the same four failed as in the release. |
| The inventory and alerts | 920, 921, 922, 924, 926 | 923, 925 | Three rounds of maintenance raised no critical alert. |
| The agent and deletions | In 726 and 728 | | 183,387 terms without an overlap |
| The acceptor's limits | 886, 889 | 887, 888 | 8,000 random schedules on both builds. No token of 20,000 fell in an upgrade or a downgrade. |
| Fixes 910, 911 and 913 | | In 911 | Eight rollbacks with a blocked download had no overlap. Three rolling upgrades lost no lease. |
| Fixes 920 to 926 | In 726 and 923 | | 100 scrapes of about 50 acceptors took at most 0.04 s, and 2.01 s with half of them unreachable. |
| Fixes 900 to 905 | In 900 and 906 | In 905 | Seven upgrades with 41,008 writes, and 34 power losses with 56,841, lost none. |

They also read each changed test. These were less strict, and were repaired: `requireAbort`, `TestChangeWaitsIfStandbyDoesNotReachNewMajority`, the rollback tests' restores into new files,
`requireStale` and `requireYield` for such files, and P8's check under the race detector. `TestUnreadableSectorsAreReportedAndRestored` now expects damage per block instead of per sector, because the page cache fails whole blocks.

## Testers of `880b39fd`, and of the changes for speed and overload

| Part | Finds | Regressions | What held |
| --- | --- | --- | --- |
| The core at `880b39fd` | 942 | | Nine histories with 46,000 terms, six of them with processes of `d0ca6e42` |
| Clients and replicas | 990 to 994 | | Six random runs of the store, and 5,823 successions through three agents |
| The operator's tools | 980 to 986 | | An upgrade with operations at three mixed stages, and 14 interrupted rotations |
| F14, F15 and the slots | | 941; a failover of 3.75 s after one pause of 5 s, and of 1.7 s after a monitor's restart | Six histories; an upgrade and a downgrade of the acceptors lost none of 400 leases. |
| Bounded steps, lookups and pacing | | In 536 and 720 | Nine stress runs with up to 12,000 volumes under moves, three with `d0ca6e42` |
| Fixes 990 to 994 | In 991 | In 990 and 991 | 84,000 writes under random faults and upgrades |
| Fixes 930 and 980 to 986 | In 981 and 982 | In 930 and 980 | 181 moves and resizes with 61,860 stale attempts lost no generation. |

The two slower failovers stay, as costs of F14.

Testers of the fixes for those finds showed further cases of 972 and 999, and the regressions 1000, 1020, 1021 and 1060.

`TestPromisesHoldUnderFaults/fast-failover` and `TestChangeWaitsIfStandbyDoesNotReachNewMajority` each failed once in CI, for unknown reasons. They then passed 8 and 48 times under load.

## Testers of `328fa89f`, and of the fixes at the limits

| Part | Finds | Regressions | What held |
| --- | --- | --- | --- |
| The core, with crash loops and full tables | 1150, 1151, 1160 | | Five histories with 16,861 terms, two with `d0ca6e42`. 15 stress runs with 82 moves had no exit and no data race. |
| Clients, `replica` and the example | 1160, 1180, 1182, 1183 | | 227,000 writes to a store of the tester's own, and 65,640 grants through agents under 67 faults |
| The operator's tools | 1130 to 1134 | | Installations from the package, the archive and a git URL. An upgrade from `d0ca6e42` with 1,500 agent leases and 37,307 writes lost nothing. |
| Fixes 928, 972, 988, 1000 and 1001 | 1002 to 1005, and a case of 822 | A recovery without a survivor needs an upgraded server. | Recoveries with host names as seeds |
| Fixes 811, 902, 907, 999 and 1020 to 1022 | 1024, 1025 | 1026 to 1028 | 31,000 writes under random faults, an upgrade and a downgrade |
| Fixes 1080 to 1083, 1150 and 1151 | In 1080 and 1150 | 1085, and in 1150 and 1151 | About 95 map versions with 49 faults |
| Fixes 57, 293, 294 and 1040 | | 1041; a rank with old acceptors (293) | 2,200 random schedules on both builds, and a history with 5,300 terms |
| Fixes 746, 870, 871, 952 and 1060 to 1062 | | 1063 to 1065; later handovers on saturated CPUs (746) | The first reproductions of the first four |
| Fixes 1002 to 1005 and 1130 to 1135 | | In 1131 | 18 recoveries, and four from an outdated backup without an overlap |
| Fixes 1160, 1161 and 1180 to 1183 | | 1162 | 45,000 writes of up to 1 TiB under 50 power losses |
| Fixes 1024 to 1028 | 1030 | 1029, 1031 | 27,265 writes under random faults, upgrades and a downgrade |
| Fixes 1041, 1063 to 1065, 1080 and 1085, and the second ones of 1131, 1150 and 1151 | In 1085 and 1131 | | 4,050 transfers, 2,400 contested tries, and the first reproduction of 1080 |
| Fixes 1029 to 1031 and 1152, and the third one of 1150 | In 1150 | | 40,704 writes under random faults, and 246 idle failovers. Bug 1031 did not show on real processes before its fix. |
| Recorded histories and the upgrade, at `7f328603` | The first lead below | | Nine histories with 32,223 successions and 418,000 answers had no overlap or stale answer. Two upgrades from `d0ca6e42` lost none of 1,500 leases and 50,208 writes. |

They found the test of 1080, the gap traces, the drain's bound and `TestWaitsFollowChangeOfCell` less strict, and those were repaired. `TestReturnOfCopyTakesFewSyncs` allows the sync that 902 adds.

## Testers of `ca1f6cb2`, and of the last fixes

| Part | Finds | Regressions | What held |
| --- | --- | --- | --- |
| Recorded histories of the core | 1241, and a case of 106 | | 36 histories with 153,610 terms, 12 of them with `d0ca6e42`: no overlap, stale answer or falling token |
| Clients, `replica` and the example | 1300 to 1304 | | 170,000 writes under 1,200 faults, and 105 interrupted upgrades. gRPC and TLS were not tested. |
| The operator's tools | 1220 to 1225 | 1221 | 62 random runbook operations, 54 changes of the topology and 30 recoveries |
| Fixes 1023, 1200 and 1300 to 1303 | 1365 | | 176 power losses within a write, and 138,000 writes under random faults and upgrades |
| Fixes 1085, 1162 and 1240 | | 1360 | Floods of acquisitions with 10% loss; retired monitors at up to 240 ms each way |
| Fixes 1220 to 1225, and CI | 1341 | 1340, 1350 | 63 idempotency keys gave the IDs of `d0ca6e42`. Fixes 1131 and 1150 were only read. |
| Fixes 1360 and 1365 | A case of 1241 | A case of 1241 | No single fault ended a term. |
| Fixes 1340 and 1350; installation and upgrade at `b53e081f` | 1351 | In 1351 | The package, the archive, a git URL and `make demo`. Two upgrades from `d0ca6e42`, with 1,500 agent leases and 70,265 writes, lost nothing. |
| Fix 1351 | In 1351 | | None of 743 lists selected another volume than `d0ca6e42`, except by a refusal. |
| Recorded histories at `7e3ad0d7`, after the last change of the engine's lease path | 1390 | | 34 histories with 121,448 terms: no overlap, stale answer or falling token. Bugs 1241 and 106 ended 26 and 4 terms. |

They also read each changed test. Three snapshot tests of `replica` had stopped testing the shipped write path, and now run both. Two are less strict: `TestEvictedWatcherRegistersAllWaitsAgain` covers the drop
of one wait and leaves a client's eviction to a unit test, and the new mark of bug 106 needs a failure with one seed instead of all.

## Leads that nobody has traced

- One move of 131,072 volumes lost 7,185 of 20,000 leases with fast failover, on shared CPUs and with a full deny list. Alone and without that list, it lost none.
- Lookups that wait in the agent use up the quota that `Acquire` shares, so 5 of 56 large calls were refused beside a flood.
- A healthy client with 4,000 callers on its heartbeat connection lost its session in 2 of 12 trials, on a host with steal time.
- In one of ten stress runs, a server exited during a move, without output. Three runs with its seed did not repeat that.
- One history had 22 lookups that named an agent whose client was paused, for under 0.5 s. They look like unreported grants.
- In the full fleet on 32 cores, single servers stay suspended for 2.7 s in some runs.
- One of three runs of `retry-storm` had a handover of 1.1 s to a server that had just restarted.
- Servers that watch, with leases of 2 s, report "unknown" for healthy holders for up to 3.1 s, mostly during changes of the map.
- Four terms expired in one history with mixed releases, during `map apply` with a dead ECMP path on an overloaded host.
- Three histories named a candidate in a lookup while its client was paused. The one that was traced looks like a grant that the agent had not yet reported.
- With one dead ECMP path of 8, 7 of 8 `rebalance` commands failed. Lookups never change their port.
- Within 8 ms of the guide's bound for the round trip, servers on loaded CPUs stayed in their fallback.
- A healthy session with 190,000 leases once had no deadline for 132 ms while sole writers exited.
- Forty processes with one name that paused for 0.8 s lost 40 to 60 of 400 terms in about half the runs on a loaded host, as in the release.
- With 300 waiters that had just crashed, one release took 3.0 s.
- In the example store, an `add-copy` may be lost if a secondary misses the new placement and the primary fails.

These come from reading alone:

- Acceptors of `d0ca6e42` ignore `FlagIfLive`, so a suspended move may create a record there that delays the next holder. New monitors ignore the hold-down of such a server.
- A session's timeout in the agent does not grow with F14.
- `wait` touches no disk on an idle secondary, so a hung disk may count as current.
- Acceptors enforce a map before it is synced, so a power loss of the whole site may leave servers ahead of them until a controller runs.
- The controller's path evidence is not per cell, so one blocked process may delay the waves of cells that it does not use.
- A member that lacks only UDP, or one in a crash loop, is never excluded.
- A volume that keeps losing and regaining its holder never counts as frozen.
- `signing-key use` has a short race with the start of a wave.
- `test/moves` reports the stored map as current, and the product the enforced one.
- A peer that answers a starting acceptor with the same old map, and gets a later one during the restart wait, is not asked again in that wait.
- An acceptor remembers refused requests for 65,536 to 131,072 volumes, so fix 925 may lapse beyond that.
- On a slow link, the probe of a member that lacks UDP may outlast the scrape, and the member then counts as a voter.
- A repair read goes through `ApplyWrite`, so it may cause bug 903 too. On a full disk, the bitmaps of large volumes may outgrow a half of the state file.
- The example's scrub of a large volume may delay another volume's repair. `Term.handOver` does not retry `ErrNoStandby`. The agent's `askedAfterMs` has no drift margin.
- `signing-key trust` and `hosts deploy server` may edit another cluster's files on the same host.
