# Promises added or changed since the second release

An independent tester (a model) listed what the documents at `6d26e1c` add to or change in those at `27295ca`. The list comes
from reading only. Times assume the default 10 s lease, renewed every 3 s. Pages are in `docs/`, except README.md and
CHANGELOG.md. P, R, S, G and N numbers are the documents' own. The move of a volume (25 and 51) was [removed afterwards](bugs/fixed/bug-78-volume-depends-on-old-pod.md).
The [last section](#added-after-6d26e1c) has the later ones.

## Leases and tokens

| # | Promise | Source |
| --- | --- | --- |
| 1 | The rebuilt engine keeps P1 to P7: one holder, which stops first; a grant within 5 s; a handover within 1 s; no stale lookup; no healthy lease lost. A release that reaches no majority counts from the term's deadline. | guarantees.md |
| 2 | A token is constant, below 2^53 and above the previous term's, by default, also across restarts and cell changes. Order fails only if the voters and their reachable peers all forgot it, and a wall clock or minimum token once led their clocks by more than a restart wait. | guarantees.md, Fencing tokens |
| 3 | Every minimum token up to 9e15 is honoured, and a higher one gives `ErrLimit`. Other volumes' tokens stay below that. | guarantees.md; go-api.md, Limits |
| 4 | The lease path reads the wall clock only for token floors. A silent peer delays votes by at most 200 ms. | guarantees.md, P8; protocol.md, Token floors |
| 5 | A failed holder's volume is held again after 7 to 10.3 s: 200 ms after its deadline, or 3.2 s if it failed between a heartbeat and the replies. After a majority restarts, 10.1 s. | README.md; timing.md, What to expect |
| 6 | A release hands over in two round trips; after 400 ms if the first standby has failed, and 600 ms if the second has too. A lone releaser wins again at once, or after 900 ms with a rank above 0. | timing.md, What to expect |
| 7 | Lower ranks go first, and equal ranks in order of arrival. A standby registers once; a volume has at most 256. | go-api.md; timing.md, S1 to S4; CHANGELOG.md |
| 8 | A new term starts with 3.5 s, or about 1 s if contested, and is reported with at least half of that left. No record outlives its term by more than about 3.7 s. | timing.md, S5 and S7; protocol.md, R7 |
| 9 | Renewals go first, so a mass takeover, a drain or a lookup surge does not crowd them out. | CHANGELOG.md; timing.md, N4 |
| 10 | `Transfer` and `ConfirmStandby` ask the standby through an acceptor; with `ErrNoStandby` the lease stays held. `HasStandby` lags by at most a renewal interval in a burst, by 1 s more after `Close`, and by about 30 to 40 s after a crash. | go-api.md; CHANGELOG.md |
| 11 | A client wins and keeps leases in a process with many CPU-bound goroutines. A blocked `Config.Logger` stalls nothing. | go-api.md; CHANGELOG.md |
| 12 | `ListLeases` returns every held lease without the network. `MarkFailed` makes monitoring report the released volume. | go-api.md |

## Lookups and watches

| # | Promise | Source |
| --- | --- | --- |
| 13 | An answer names a server only if it confirmed its term after the question began, also through a relay or its mirror, and if either clock stops. | lookups.md |
| 14 | A watch reports each volume once per interval, and postpones an answer by at most 1.5 intervals and 550 ms. A node leaves a silent relay after 750 ms. | lookups.md |
| 15 | `LookupBatch` confirms again answers that waited 100 ms plus 10 µs per ID. `Watcher.Next` gives a slow consumer every due volume, confirmed again. | go-api.md |
| 16 | `WaitForHolder` returns a holder with a token above the given one. Lookups and watches return the holder's `service_address` unchanged. | go-api.md; configuration.md |
| 17 | `asked_at` and `askedAfterMs` bound the age of an observation that waited in a buffer. `lookup -` answers any number of IDs in order. | cli.md; agent.md |
| 18 | A rejected key gives `ErrKeyRejected` or exit code 1 instead of "unknown"; `Acquire` and watches wait for a new keyring. | go-api.md; CHANGELOG.md |
| 19 | Lookups work behind the listed firewall rules and NAT (`advertised_address`). Replies leave from the address asked. A `listen` address of the wrong IP version is an error. | network.md; CHANGELOG.md |

## Generations, process exits and moves

| # | Promise | Source |
| --- | --- | --- |
| 20 | P9: with generations, a copy that lacks an acknowledged write is never granted the lease without an override. P4 and P5 apply to the newest copy if a majority knows a generation, the other copy answers, or it is the sole copy. | guarantees.md; protocol.md, G1 to G6 |
| 21 | A cell that knows a generation refuses candidates that state none. A stale copy gets `ErrStale` or `REASON_STALE`. | replicas.md |
| 22 | Package `replica` and `examples/replicated-volume` lose no acknowledged write under kills, pauses, partitions and lost or restored disks, and keep writing with one copy. | replicas.md |
| 23 | A sole writer's leases are released within tens of milliseconds of a proof of its exit. A running or paused process, a copy of the file and an earlier boot release nothing. | process-exit.md; README.md |
| 24 | The agent releases a `soleWriter`'s leases at its exit, or keeps them for `restartTimeoutMs` (up to 10 s) for its restart, with the same tokens. | process-exit.md |
| 25 | A moving volume never has two primaries and its tokens rise, if the move reaches every replica that can run. An interrupted move keeps a primary and can be repeated; a competing one gets `ErrMoveConflict`. | moving-volumes.md |
| 26 | `volume import` never gives a name in its file a second ID, and replaces the file atomically under a lock. | cli.md |

## Agent and `volease run`

| # | Promise | Source |
| --- | --- | --- |
| 27 | Absolute deadlines go only to clients that are provably in the agent's time namespace. | agent.md |
| 28 | Waiting calls, leaked connections and oversized requests cost no lease. Sizes are checked before decoding. | agent.md, Limits; CHANGELOG.md |
| 29 | `Acquire` accepts a volume whose old standby is suspended. `ListLeases` pages through all clients' leases. `KeepAlive` collects grants for at most 400 ms. | agent.md; CHANGELOG.md |
| 30 | `volease run` ends a command that is suspended or fails `--health-check` for `--health-timeout`, releases, and exits with 4. | run.md, Health |
| 31 | Without `CAP_KILL` the command cannot change its user. The wrapper refuses a foreign `/proc` or time namespace, and reaps orphans as PID 1. | run.md, Limits; CHANGELOG.md |
| 32 | SIGHUP, a closed or blocked standard error and a blocked keyring read neither kill a daemon nor keep it from exiting. | CHANGELOG.md; monitoring.md |

## Keys and operations

| # | Promise | Source |
| --- | --- | --- |
| 33 | A server credential cannot use another name, act as an acceptor, release another's lease, answer for another server or change the map. | credentials.md |
| 34 | After `key deny`, a server acquires, renews and looks up nothing, and its leases move within one lease duration. | credentials.md; operations.md |
| 35 | Key rotation keeps per-host credentials, and running commands follow it within 5 s. A key ID is never reused. | operations.md; configuration.md |
| 36 | The signing key, also a lost one, can be replaced without losing a lease. | operations.md |
| 37 | The upgrade from wire format 1 keeps all files and freezes volumes for about 4 s. No order of restarts gives two holders or a lower token. A downgrade makes tokens fall. | CHANGELOG.md; operations.md |
| 38 | `map apply` publishes only while the new members can vote. Joining members that crashed catch up by themselves. | CHANGELOG.md; reconfiguration.md |
| 39 | `map push --follow` recovers wiped acceptors within seconds. Stopping it costs no lease. | operations.md |
| 40 | `ok-to-stop` probes UDP, and refuses if a holder does not reach the remaining members. It sees each path that failed before its start. | cli.md; monitoring.md |
| 41 | `status`, the status page, metrics and alerts show overdue leases, volumes without a primary, blocked UDP ports and maps that cannot be stored. `explain` reports `holder_unreachable`. An acquisition causes no warning. | monitoring.md; operations.md |
| 42 | An acceptor that cannot store its map keeps voting and retries within 45 s. The systemd units allow storing it, and keep `/run/volease`. | monitoring.md; CHANGELOG.md |
| 43 | `0` or empty values in a topology, and TLS files with an `http://` endpoint, are errors. | configuration.md |

## Scale and test tools

| # | Promise | Source |
| --- | --- | --- |
| 44 | With 4,000 servers and 2 million volumes on 1,000 machines, takeover lag p99 is about 0.3 s for a rack and 3.2 s for a pod, and no healthy lease is lost. | README.md; performance.md |
| 45 | New volumes with replicas in the same two racks share a cell. The promises are the same for all IDs. | configuration.md |
| 46 | `volease-bench` always checks `token_order` and `no_stale_grant`, compares lookups by token, and shows every finding in `report.html`. | checker.md; CHANGELOG.md |

## New limits

| # | Limit | Source |
| --- | --- | --- |
| 47 | If heartbeats alone exceed the acceptors' capacity, leases are lost fleet-wide until the load falls. The full fleet lost 1 s leases on small machines. | guarantees.md; README.md |
| 48 | On links of a few Mbit/s, a burst can miss P4 or P5 and lose new terms, and lookups can fill an acceptor's link. | guarantees.md |
| 49 | Coinciding faults can break P4, P5 or P7. A new term can be lost if a member fails or its cell changes before its first renewal. | guarantees.md |
| 50 | Watches learn of a drain a second late, and of an exited holder's successor up to a renewal interval late. | CHANGELOG.md; process-exit.md |
| 51 | A replica that a move left out becomes a second primary if it returns with the old ID. | moving-volumes.md |

## Added after `6d26e1c`

An independent reviewer (a model) listed these from the documents at `22837ef`, by reading only. The README's known issues have the open exceptions.

| # | Promise | Source |
| --- | --- | --- |
| 52 | A running client follows the map, also when idle. It uses a newer `map_file` or added `acceptors` within 2 s. A download fails only after 5 s without data, and an unusable `map_file` prevents no start. | go-api.md; configuration.md |
| 53 | A standby confirms only if it would propose, and a majority would vote in its configuration. | timing.md, S8 |
| 54 | After an expiry, a standby goes before the last holder, unless that is the sole copy. A releaser yields also after a restart, and for 900 ms to a standby that waits for a map. | go-api.md; timing.md, S3 and S5 |
| 55 | Leases are kept on a path with an MTU of at least 576 bytes, and the client logs the cause. | network.md; timing.md, N8 |
| 56 | Tokens rise also after a minimum token near the limit. | protocol.md, Token floors |
| 57 | A batch's answer that is not confirmed again becomes "unknown". `Close` delivers all final events, and `Watcher.Add` can be repeated after `ErrLimit`. | go-api.md; CHANGELOG.md |
| 58 | A replay after its original redirects no answer. Callers without a key cannot block a port or exhaust memory, and readers cannot delay handovers. | lookups.md; reconfiguration.md; CHANGELOG.md |
| 59 | Under the fencing rules, a read returns the last acknowledged write or a later one, and never goes back. A holder whose clocks stop loses no write. | replicas.md, Fencing |
| 60 | A volume fails over to a current copy at once if the primary's disk fails, and after one lease duration if it hangs. Reads of a sole copy's unreadable block fail. | replicas.md |
| 61 | A late `Transfer` releases no lease that the agent's client uses again, in any order of arrival. A lease's version never falls. | agent.md, Repeated transfers |
| 62 | When two servers are drained together, each volume stays on one of them. Interrupting `volease drain` does not end the drain. | agent.md |
| 63 | The agent repeats changes after a lost response, keeps responses within 4 MiB, exits within 13 s of SIGTERM, and refuses a socket path that any user could replace. | agent.md |
| 64 | An `Acquire` that arrives after its sole writer's exit gets no lease. A release on exit counts as an expiry in monitoring. | process-exit.md; monitoring.md |
| 65 | The kernel kills the command of `volease run` and its descendants before the deadline if the guard is blocked or killed, also in PID and user namespaces, given `seccomp` or `ptrace` as listed. | run.md |
| 66 | `volease run` releases the lease if its command has not started after 10 s plus the lease duration. It does not repeat systemd's SIGTERM, and exits with 4 only if it stopped the command. | run.md |
| 67 | A change is aborted, with no lease lost, if a holder or standby does not reach the new members on all their UDP ports before the joint version. No command puts a joint version in force while a new set has no voting majority. | reconfiguration.md |
| 68 | Map commands report and export only what acceptors have confirmed. `--off` is refused for an acceptor that answers. | reconfiguration.md; operations.md |
| 69 | A lost, copied or restored store starts no second chain while a node with a later version is reachable. A lost version gets no vote under its reused number, and confirms no probe. | reconfiguration.md |
| 70 | An acceptor with its state directory needs no peer to vote. Promise 39 needs two of five members, or one of three, with a stored map. | reconfiguration.md, C4 |
| 71 | No command destroys a key, and commands that edit a keyring can run concurrently. | configuration.md; CHANGELOG.md |
| 72 | In `volume import`, names that differ only in surrounding whitespace or Unicode normalization are one volume. | cli.md |
| 73 | Crashed holders and crash loops raise alerts. With a rejected key, `status`, `explain` and `ok-to-stop` exit with 1 and give no verdict. | monitoring.md |
| 74 | A rollback works until the first change of the map, once server credentials and new configuration keys are undone. | operations.md |
| 75 | `volease-bench` always applies its safety checks, and exits with 2 for a run that proves nothing. | checker.md |

## Added after `22837ef`

An independent reviewer (a model) listed these from the changes to the documents between `427732d` and `a7b2504`, by reading only.

| # | Promise | Source |
| --- | --- | --- |
| 76 | `Close` waits for started releases until each has a majority, or none has completed for 2 s. `CloseContext` also stops when its context ends. | go-api.md |
| 77 | A standby confirms no further handover after `LeaseSet.StopConfirming`, or once its agent drains. | go-api.md; CHANGELOG.md |
| 78 | `Copy.OpenFile` opens files in the locked directory. A state file that is a symbolic link is refused. | replicas.md |
| 79 | `key add` and `key use` refuse a key ID that an answering acceptor has with another secret. | cli.md; CHANGELOG.md |
| 80 | `map export` never replaces a later or conflicting version. One cell's majority does not confirm a restored store for other cells. | CHANGELOG.md; reconfiguration.md |
| 81 | `ok-to-stop`, `status --wait` and `map apply` wait for copies of the volumes without a primary. `map apply` fails if the map changes meanwhile. | monitoring.md; CHANGELOG.md |
| 82 | `ok-to-stop` and `status --wait` wait for the successor of a holder that releases a volume with generations during a rolling restart. | CHANGELOG.md |
| 83 | `status` exits with 1 if a cell's majority has another wire format. | cli.md |

## Replica sets and the example store

An independent checker (a model) listed these. [Its check](checks/replica-sets.md) records reads and writes for S1 to S5.

| # | Promise | Source |
| --- | --- | --- |
| S1 | With one to three copies, a read returns the last acknowledged write or a later one, and never goes back. | replicas.md |
| S2 | A removed copy stays current until all others are. After `wait`, every copy is current. | replicas.md; example-store.md |
| S3 | An emptied directory gets a new ID and is rebuilt. A replaced copy confirms no stale one. | replicas.md |
| S4 | A restored snapshot waits for its resynchronization if the cell or another running copy reveals it, within the stated limits. | replicas.md |
| S5 | After a restart of the cell, a volume runs once all copies of its last replica set run. | replicas.md |
| S6 | A clean handover keeps all copies current and copies nothing. After an outage, only marked regions are copied. | replicas.md |
| S7 | `Promote` refuses a partly rebuilt copy. | replicas.md |
| S8 | A slow or full secondary is retried with backoff. A hung disk moves the volume only if there is a standby. | replicas.md |
| S9 | Timeouts expire only without progress. Flush and FUA work, and a damaged sector is repaired from another copy. | example-store.md |

## Added after `4ef5e91`

An independent reviewer (a model) listed these from the documents at `66be09d`. It [checked fast failover](checks/fast-failover.md) itself. For the
other groups, it only names the test. A name without a directory is a test function. They replace the earlier rows that they contradict, such as those on the map store.

### Fast failover

| # | Promise | Source | Check |
| --- | --- | --- | --- |
| 84 | P1, P2, P6 and P9 hold with suspensions, also beside plain servers, other timeouts and changes of the cell. | guarantees.md | `test/failover`; `test/audit`, workload `fast-failover` |
| 85 | A suspended term resumes, with its token, only if no other server has held in between. | guarantees.md | `TestDelayedRenewalsResumeNoTerm`, `TestRandomSchedules` |
| 86 | Every deadline that a caller receives ends before a suspension can begin, and none decreases. | guarantees.md; go-api.md | `test/audit`, checks "P1 overlap" and "API contract"; `TestClientDeadlineEndsBeforeSuspension` |
| 87 | The volumes of a monitored server that dies, hangs, is cut off or only transmits have a new holder within about 600 ms. | guarantees.md | `TestFailoverScenarios`, `TestFastFailoverOnRealProcesses`, `TestHolderThatOnlyTransmitsStopsBeforeItIsReported` |
| 88 | No term ends because of a pause or partition of 300 ms, 5% loss, one dead ECMP path, a dead monitor, or a stall of the acceptors that a plain lease survives. | guarantees.md | `TestFailoverScenarios`, `TestFastFailoverOnRealProcesses`; `test/audit`, check "resumption" |
| 89 | After a longer pause or partition, the volumes have a primary again within 1 s. | guarantees.md | `TestFailoverScenarios/long-faults` |
| 90 | Under overload, servers hold down and behave as with plain leases. | failover.md, F13 | `internal/engine/liveness`, `internal/engine/monitor`. No test saturates real CPUs; see bugs 512 and 536. |
| 91 | Only a program or the agent's flag opts in. Other programs keep their contract. | go-api.md; agent.md | `TestDisabledTrackerSendsNothing`; all tests of plain leases |
| 92 | Only acceptors can report a lapse, and a server speaks only for itself. | failover.md, F3 | `TestServerCredentialSpeaksOnlyForItself` |
| 93 | Acceptors of `4ef5e91` give such a program plain leases. | CHANGELOG.md | `TestEarlierReleaseGivesPlainTerm`, `TestRollingUpgradeKeepsLeasesAndGenerations` |
| 94 | A heartbeat never validates a lease that is suspended or has ended, even after a restart of the agent. | agent.md, Sessions | `TestClientDeadlineEndsBeforeSuspension`, `TestHeaderChecksEpochs`; `test/audit` |
| 95 | A session's hung client fails over after the failover timeout, and the agent's other clients keep their leases. | agent.md | `TestFastFailover`, `TestSessionTimeoutEndsOnlyItsLeases` |
| 96 | In package `replica`, reads and writes wait during a suspension, and a suspended term changes no state. | replicas.md | `TestNoWriteIsLostOrFailsDuringSuspensions`, `TestSuspendedPrimaryAnswersNoRead`, `TestSuspendedTermChangesNoState` |
| 97 | Watches and `WaitForHolder` get the new holder by a push, also after the old one has failed, and if one member fails. | lookups.md | `TestWatchesFollowFastFailover`, `TestPushSurvivesFailureOfAnyMember` |
| 98 | A batch of any size names healthy holders with fast failover like plain ones. | failover.md, F10 | `TestAnswerOutlastsLargeBatch` ([bug 550](bugs/fixed/bug-550-large-batch-loses-fast-holders.md)) |
| 99 | `status`, `explain`, metrics and alerts show fallbacks, lapses, suspensions and early expiries. | monitoring.md | `TestFastFailoverIsVisible`, `TestAlertRules` |

### Membership and generations

| # | Promise | Source | Check |
| --- | --- | --- | --- |
| 100 | Any number of state directories may be wiped or restored from files, and any controller may pause or start from a backup. There is one chain of maps, and one holder. | guarantees.md; reconfiguration.md | `TestRandomFaultsNeverGiveTwoHolders`, `TestPausedAndRestoredControllers`; [a check](checks/recovery-and-migration.md) |
| 101 | A wiped or restored acceptor votes only after its enrolment. One with its directory needs no peer or controller. | reconfiguration.md, M2 | `TestWipedAndRestoredAcceptorsVoteAfterRestartWait`, `TestIsolatedPodGrantsAfterPowerLossWithoutController` |
| 102 | The controller replaces an acceptor that has been unresponsive for 10 minutes, and replaces nothing in an outage. | reconfiguration.md | `TestControllerReplacesDestroyedAcceptorDuringFailover`, `TestOutageOfPodReplacesNothing` |
| 103 | A change loses no lease, survives a kill at any step, and finishes only onto members that holders and standbys reach. | reconfiguration.md | `TestChangesLoseNoLease`, `TestCommandOrControllerIsKilledAtEveryStep`, `TestChangeWaitsIfStandbyDoesNotReachNewMajority` |
| 104 | An outdated topology file reverts no change of another host. | reconfiguration.md | `TestOutdatedTopologyRevertsNoChangeOfAnotherHost` |
| 105 | After a true statement, `cluster recover` gives no second holder. It refuses while a lost acceptor answers. | reconfiguration.md, M7 | `TestRecoveryOutlastsHolderBehindPartition`, `TestRecoveryIsRefusedWhileLostAcceptorRuns` |
| 106 | The upgrade from `4ef5e91` loses no lease, and keeps keys, credentials, IDs and the order of tokens. | CHANGELOG.md | `TestRollingUpgradeFromMapStore`, `TestStoredFilesOfRelease`; `test/audit`, workload `mixed-versions` |
| 107 | A volume without a holder fails over to a current copy after paced restarts and changes of its cell. | protocol.md, G6 | `test/generations`, `TestStaleCopyIsRefusedAfterPacedRestarts` |
| 108 | Clients report a member that they cannot reach within 72 s. `ok-to-stop` also protects the majority of all acceptors. | monitoring.md | `TestClientsThatCannotReachMemberAreReported`, `internal/node/control` |

### Inventory, drains and deployment

| # | Promise | Source | Check |
| --- | --- | --- | --- |
| 109 | A name has one ID, also under concurrent or repeated commands, and across hosts with an idempotency key. An import adds all volumes or none. | inventory.md | `TestConcurrentCreationsGiveOneIDPerName`, `TestIdempotencyKeyGivesIDOfLibrary`, `TestInvalidListChangesNothing` |
| 110 | `volume list --without-primary` names a crashed holder's volumes within a renewal interval and 1 s, whatever restarts or changes came before. | inventory.md | `TestVolumesWithoutPrimaryAreReportedUntilTaken`, `TestVolumesWithoutPrimaryAreReportedAfterRollingRestart` |
| 111 | `volume delete` refuses a volume in use, frees its generation, and keeps the order of tokens. | inventory.md | `TestDeletionFreesGenerationAndKeepsTokenOrder`, `TestDeletionOfVolumeInUseGrantsNothingToStaleCopy` |
| 112 | Lists are read as spreadsheets save them. | inventory.md | `TestImportReadsSpreadsheetExports` |
| 113 | `volease drain` succeeds only after a lookup has shown a new primary for each released volume. | agent.md | `TestDrainFailsWithoutSuccessor`, `TestRepeatedDrainWaitsForSuccessor` |
| 114 | A `Transfer` without `versions` names the version 0. | agent.md | `TestLaterTransferWithoutVersionHasNoEffect` |
| 115 | `UpdateReplica` keeps a standby's candidacy, and the agent grants only after every other copy has answered. | agent.md | `TestUpdatedStandbySurvivesPublicationAndTakesOver`, `TestPeerQuestionNeedsEveryCopyOfSet` |
| 116 | Hung volumes, and the exit of a large server, end no other lease. | CHANGELOG.md | `TestFewAbandonedTermsEndNoOtherTerm`, `TestAcceptorEndsLargeOwnerInBoundedIterations` |
| 117 | Directories of `4ef5e91` migrate in package `replica` and the example store. | CHANGELOG.md | `TestDirectoriesOfLastReleaseMigrate`, `TestDirectoriesOfPairReleaseMigrate` |
| 118 | The commands, mounts and probes of the Kubernetes manifests work. | kubernetes.md | `test/containers`, as local processes. They have not run on a cluster. |

### Moves, remote handovers and the fleet's commands

An independent checker (a model) listed these from the manual at `9779ccdf`. "Recorded" means [its check on real processes](checks/moves-and-handovers.md).
They replace 25 and 51.

| # | Promise | Source | Check |
| --- | --- | --- | --- |
| 119 | P1, P2, P6, P9 and the order of tokens hold during and after a move, whatever fails. | moves.md; membership.md, V1 to V6 | Recorded; `TestRandomMovesAndFaults` |
| 120 | A moved volume keeps its ID, holder, token and generation. | moves.md | Recorded; `test/moves`. [Bug 612](bugs/fixed/bug-612-failed-disks-during-change.md) missed it. |
| 121 | `volume move` exits with 0 only when all volumes have arrived. They then survive the loss of their old pod, also for a client that starts only then. | moves.md | Recorded; `test/moves` |
| 122 | A move takes up to six restart waits, however many volumes it has. | `volume move --help` | `TestTenThousandVolumesMoveInTwoMinutes`. It is missed with 4 s leases: moves took 27 to 42 s. |
| 123 | The controller continues an interrupted move. The command can be repeated, and a move back undoes it. | moves.md | Recorded; `TestControllerCrashAtEveryStepKeepsHolder`, `TestMoveIsRevertedAtEveryStep` |
| 124 | `transfer`, `evict` and `rebalance` stop the holder's application first, and force nothing. A program that has not opted in, or that refuses, keeps its lease. | handovers.md | Recorded; `internal/frontend/agent/e2e` |
| 125 | They exit with 0 only if a lookup has confirmed every result. `--to` names the successor, and `--dry-run` moves nothing. | handovers.md | Recorded |
| 126 | After a successful `evict`, the server has none of its earlier terms, and remains a standby. | handovers.md | Recorded |
| 127 | `rebalance` moves a volume if a current standby has a lower rank, at no more than `--rate` requests a second. | handovers.md | `TestRebalanceAndDrainMoveEveryLeaseOfARack`. Only its results were recorded, not its choice or its rate. |
| 128 | `evict --remove-copies` takes the server out of each replica set. | handovers.md | `TestAdminHostMovesPrimariesAndRemovesCopies` |
| 129 | `key rotate` costs no lease, and can be repeated after any interruption. It exits with 0 only if every acceptor has only the new key. | keys.md | Recorded; `TestKeyRotationFollowsInterruptedRotations` |
| 130 | `key rotate` changes nothing if a host is unusable, and cuts off an omitted node only with `--force`. | keys.md | `TestKeyRotationChangesNothingAfterUnusableHost`, `TestKeyRotationCutsOffOmittedNodeOnlyIfForced` |
| 131 | `hosts deploy` gives each host its own credential, and restarts nothing. | keys.md; deployment.md | `test/runbooks`; it deployed the recorded clusters |
| 132 | `hosts restart` loses no lease, and stops at the first host that is unsafe. | upgrade.md | Recorded, without an unsafe host; `TestRestartStopsAtUnsafeHost` |

### Added after `40861a1c`

An independent checker (a model) listed these from the changes up to `83ecef2c`. "Recorded" means [its check on real processes](checks/release-candidate.md).

| # | Promise | Source | Check |
| --- | --- | --- | --- |
| 133 | A server with over 8,192 leases and standbys asks for 3.5 s also for a contested term. If it fails while it proposes, it blocks the others for that long. | timing.md; known-issues.md, 7 and 8 | Recorded; `TestContestedTermsOfLargeServerSurviveStallInTakeover` |
| 134 | A monitor spreads over 100 owners across up to 16 slots. Promises 84 to 89 hold with any number of slots. | failover.md | Recorded with two and four slots; `TestOwnersAreSpreadEvenlyOverSlots`, `TestOwnStallMakesNoBeaconOfLaterSlotLate` |
| 135 | The batches of a drain shrink while lookups queue for more than 10 ms, down to a 64th of the job. Cells with few volumes share a batch. | lookups.md, H4 and H5 | `TestBatchesShrinkOnlyWhileLookupsQueue`, `TestBatchTakesSeveralCellsOnlyIfTheyAreSmall`. Only the drains' results were recorded. |
| 136 | A few volumes without a holder do not delay each page of a `rebalance`. | `maxLateLookupCount` | `TestDeletedVolumesDoNotDelayEachPage`. The record has a rebalance beside volumes that no server claims. |
| 137 | A standby check that asks all standbys prefers the first, and selects another that has confirmed at its next timer. | [Bug 63](bugs/open/bug-63-ranks-not-followed.md#drains-under-loss) | Recorded; `TestDrainsUnderLossFollowRanks` |
| 138 | Map format 4 also carries the moves, which survive a restart of every node. | CHANGELOG.md | Recorded; `test/moves` |
| 139 | The state log of `replica.Host` confirms a value only after its batch is committed, so S1 holds for volumes that share the log. | `stateLog.writeKeys` | Recorded with kills of processes, but without a power loss |
