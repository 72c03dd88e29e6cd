# Journal

The [manual](../README.md) describes the product as it is. The journal records how it got there, so an entry can describe code
or name tests that a later decision has replaced. [promises.md](promises.md) lists the promises, and [checks/](checks) has the
independent checks and the [measurements](checks/measurements.md). The latest checks are those of
[moves, handovers and the upgrade](checks/moves-and-handovers.md), of [the release](checks/release.md), and of [the changed tests](checks/test-changes-fifth-check.md).
[Where the time goes](checks/where-the-time-goes.md) divides a failover of the full fleet into its phases, and lists its limits. [A later table](checks/where-the-time-goes-after-rack-slots.md) has the current design.
[A starved host](checks/starved-host.md) traces the worst of them.

[The testers of the fourth release and of its fixes](checks/bug-round-testers.md) list the untraced leads.
[The failures without a bug file](checks/known-failures.md) are each assigned, and [the checks' excuses](decisions/narrower-excuses.md) are narrower.
[The sixth check](checks/test-changes-sixth-check.md) covers the changes of tests and of the product after `40861a1c`.
[The check of the release candidate](checks/release-candidate.md) records real processes and the upgrade after the last of them.
[The check of the limits](checks/limits-under-crash-loops.md) lists what crash loops do to each bounded table.
[The scenarios on one machine](checks/one-machine-after-limit-fixes.md) compare those fixes with the release. [The final measurements](checks/final-measurements.md) have the last table of the full fleet, and the cost of the store's fixes.

## Decisions

Each entry has the problem, the options with their numbers, and the reason for the choice.

### The lease protocol

- [The lease protocol and its engines](decisions/protocol.md)
- [The second lease engine](decisions/second-engine.md)
- [Renewal: entries in a batch, or groups](decisions/renewal.md)
- [The cost of an acquisition](decisions/acquisition.md)
- [Takeover lag](decisions/takeover.md)
- [Competing and badly connected candidates in the second engine](decisions/contention.md)
- [P4, P5 and P7 in random schedules](decisions/liveness.md)
- [The holder's clock](decisions/clock.md)
- [Fencing tokens](decisions/tokens.md)
- [Which members a request goes to](decisions/member-selection.md)
- [Releasing leases when a process exits](decisions/process-exit.md)

### The network and the CPU

- [The event loop](decisions/transport.md)
- [Repeats, the window and group moves under congestion](decisions/congestion.md)
- [Renewals before acquisitions](decisions/renewals-before-acquisitions.md)
- [Narrow links](decisions/narrow-links.md)
- [CPU and memory of the second engine](decisions/engine-cpu.md)
- [Wake-ups of an idle server](decisions/idle-wake-ups.md)
- [No step of an event loop grows with the data](decisions/bounded-steps.md)
- [The event loop among CPU-bound goroutines](decisions/saturated-scheduler.md)
- [Shedding lookups without timestamps](decisions/load-shedding.md)
- [Wake-ups of the runtime's monitor thread](decisions/runtime-monitor-wake-ups.md)

### Fast failover

- [The owner's side of fast failover](decisions/failover-owner.md)
- [Monitors, and the delivery of their reports](decisions/monitors-and-reports.md)
- [Early expiry, and the takeover that follows](decisions/early-expiry.md)
- [Fast failover under overload](decisions/failover-overload.md)
- [Fast failover when a rack's servers starve](decisions/failover-starved-racks.md)
- [Short hold-downs, and failed racks under overload](decisions/failover-failed-racks.md)
- [A timeout that follows the owner's delays](decisions/failover-adaptive-timeout.md)
- [Terms that move during a lapse](decisions/failover-moving-terms.md)
- [The CPU time of a beacon](decisions/beacon-cost.md)
- [Beacon slots](decisions/beacon-slots.md), and [one per rack](decisions/rack-slots.md)

### Lookups and handovers

- [Lookups and replica notification](decisions/lookups.md)
- [Watches learn of a new holder by a push from the cell](decisions/pushes-to-watches.md)
- [A waiting VM asks the standby in advance](decisions/advance-question.md)
- [Lookups on saturated CPUs](decisions/lookups-on-saturated-cpus.md)
- [Handovers on request, and drains by cell](decisions/remote-handovers.md)
- [Pacing drains, and rebalancing a large fleet](decisions/drain-pacing.md)
- [Drains end on an observed successor](decisions/drains-end-on-a-successor.md)
- [Lookups report deletions](decisions/lookups-report-deletions.md)

### Placement and membership

- [Placement](decisions/placement.md)
- [Spares, gateways and shared cells](decisions/heartbeat-count.md)
- [Cells by pair of racks](decisions/rack-pair-cells.md)
- [Reconfiguration](decisions/reconfiguration.md)
- [Evidence for beginning, keeping and finishing a wave](decisions/wave-evidence.md)
- [The acceptors choose the map](decisions/map-consensus.md)
- [The state file and the migration](decisions/state-file-and-migration.md)
- [Votes across forked chains](decisions/forked-chains.md)
- [A recovery without a survivor](decisions/confirmed-recovery.md)
- [An acceptor enforces a map before it writes it](decisions/enforce-before-write.md)
- [Moving a volume to another home](decisions/moving-volumes.md)
- [Moving a volume through a transit cell](decisions/transit-cells.md)
- [Upgrades from a release](decisions/upgrade.md)
- [Replacing the signing key](decisions/signing-key.md)
- [Server credentials and the deny list](decisions/server-credentials.md)

### Replicated volumes

- [Generations](decisions/generations.md)
- [Recovery of generations](decisions/generation-recovery.md)
- [Package replica and the NBD example](decisions/replicated-volume.md)
- [Replica sets and the write-intent bitmap](decisions/replica-sets.md)
- [The state of copies must survive or reveal damage](decisions/replica-state-file.md)
- [Every member stores the outcome of a write](decisions/stored-acknowledgments.md)
- [Copied directories](decisions/copied-directories.md)
- [The example as a store with many volumes](decisions/example-store.md)
- [Replicated volumes under load](decisions/replicas-under-load.md)

### The agent, the commands and monitoring

- [The agent's deadlines and API](decisions/agent.md)
- [Fast failover through the agent](decisions/agent-sessions.md)
- [Restarting an agent with 200,000 leases](decisions/agent-mass-takeover.md)
- [Stopping a wrapped command](decisions/run-wrapper.md)
- [An inventory instead of the expiry log](decisions/inventory.md)
- [Bulk import](decisions/volume-import.md)
- [An idempotency key needs pods with acceptors](decisions/derived-volume-ids.md)
- [Monitoring and service management](decisions/monitoring.md)
- [Seeing servers and volumes without a primary](decisions/census.md)
- [Health reports that match the lease path](decisions/health-reports.md)
- [Reports of unreachable members](decisions/path-reports.md)
- [Commands instead of shell in the runbooks](decisions/runbook-commands.md)
- [Containers and Kubernetes](decisions/containers.md)

### Tests and benchmarks

- [Verifying the protocol](decisions/verification.md)
- [Recording a history and judging it](decisions/checker.md)
- [Recording and checking suspensions](decisions/checking-suspensions.md)
- [Testing the safety of fast failover](decisions/testing-fast-failover.md)
- [The simulator](decisions/simulator.md)
- [A packet rate limit in the simulator](decisions/bottleneck.md)
- [Running the fleet as processes on one machine](decisions/process-harness.md)
- [Running the fleet across machines](decisions/multi-machine.md)
- [The second engine on real machines](decisions/fleet-runs.md)
- [The baseline](decisions/baseline.md)
- [Comparing with etcd and Redlock](decisions/peer-comparison.md)
- [Chance failures in the tests of the client, the agent and the transport](decisions/test-reliability-clients.md)
- [Chance failures in the tests of commands, runbooks and the audit](decisions/test-reliability-commands.md)
- [Chance failures in the audit and the scenario tests](decisions/test-reliability-scenarios.md)
- [The margins of the audit under load](decisions/test-reliability-audit.md)
- [The build cache and the stages of CI](decisions/ci-resources.md)
- [Timing and the race detector](decisions/timing-and-the-race-detector.md)

## Open bugs by cause

The [known issues](../docs/known-issues.md) say what a user can do about them.

- **Saturated CPUs:** [53](bugs/open/bug-53-saturated-scheduler.md), [56](bugs/open/bug-56-rack-drain-overload.md),
  [58](bugs/open/bug-58-full-fleet-overload.md), [125](bugs/open/bug-125-full-agent-restart-is-late.md)
- **A stall or delay as long as the failover timeout:** [512](bugs/open/bug-512-failover-on-saturated-cpus.md),
  [518](bugs/open/bug-518-failover-coincidences.md), [536](bugs/open/bug-536-saturated-agent-lapses.md)
- **One monitor is the only witness of a lapse:** [1084](bugs/open/bug-1084-server-fails-with-monitor.md)
- **The timeout for a monitor ignores the round trip:** [1366](bugs/open/bug-1366-monitor-timeout-below-round-trip.md)
- **A server has only two flows to a member:** [1241](bugs/open/bug-1241-dead-path-takes-both-ports.md)
- **Linux refuses an ACL with unmapped IDs:** [1131](bugs/open/bug-1131-replacement-drops-acl.md)
- **Renewals do not test the data path:** [1304](bugs/open/bug-1304-primary-that-renews-without-data-path.md)
- **The agent cannot ask for a fresh reply of the cell:** [1320](bugs/open/bug-1320-agent-that-only-transmits.md)
- **A lookup names only the holder:** [1322](bugs/open/bug-1322-connector-knows-no-server.md)
- **A listed host does not identify its processes:** [1321](bugs/open/bug-1321-forced-rotation-cuts-off-listed-node.md)
- **A silent server cannot be told from a stopped one:** [1341](bugs/open/bug-1341-deletion-during-pause.md)
- **Deleting a copy needs all others to be current:** [1380](bugs/open/bug-1380-removal-of-returned-copy-waits.md)
- **One step has no bound:** [950](bugs/open/bug-950-long-steps-at-largest-sizes.md)
- **A unary response cannot be split:** [1183](bugs/open/bug-1183-json-response-exceeds-limit.md)
- **Narrow, long or lossy links:** [57](bugs/open/bug-57-narrow-links.md), [106](bugs/open/bug-106-accepted-timing.md),
  [189](bugs/open/bug-189-bulk-work-under-loss.md), [254](bugs/open/bug-254-apply-under-loss.md)
- **A first grant must be both short and survivable:** [59](bugs/open/bug-59-short-first-grant.md),
  [60](bugs/open/bug-60-late-handovers.md)
- **Members cannot tell a new grant from a failing attempt:** [294](bugs/open/bug-294-stale-copy-starves-sole-copy.md)
- **Coinciding faults:** [61](bugs/open/bug-61-random-schedules.md),
  [574](bugs/open/bug-574-renewal-overtakes-queued-release.md)
- **Members cannot tell a slow standby from a failed one, or forget the last holder:**
  [63](bugs/open/bug-63-ranks-not-followed.md), [246](bugs/open/bug-246-abandoned-lease-returns.md),
  [1260](bugs/open/bug-1260-last-holder-wins-after-partial-partitions.md)
- **A client does not learn of its eviction:** [1162](bugs/open/bug-1162-evicted-watcher-is-late.md)
- **A watch assumes a wait that its query did not send:** [1390](bugs/open/bug-1390-watch-during-lookup-is-late.md)
- **The map does not record deletions:** [985](bugs/open/bug-985-import-inherits-move.md)
- **The process model of `volease run`:** [76](bugs/open/bug-76-run-as-service.md),
  [164](bugs/open/bug-164-run-start-needs-more-resources.md), [201](bugs/open/bug-201-blocked-exit-keeps-lease.md)
- **No running node has a trace of the later state:** [810](bugs/open/bug-810-rollback-without-witness.md),
  [821](bugs/open/bug-821-isolated-rollback.md),
  [822](bugs/open/bug-822-false-recovery-statement.md), [840](bugs/open/bug-840-old-idempotency-key-gives-second-id.md),
  [912](bugs/open/bug-912-changed-cell-without-map.md),
  [903](bugs/open/bug-903-write-during-comparison.md), [906](bugs/open/bug-906-moved-copy-waits.md),
  [998](bugs/open/bug-998-primary-with-outdated-placement.md)
- **The controller or a report lacks evidence:** [831](bugs/open/bug-831-wave-before-path-evidence.md),
  [929](bugs/open/bug-929-crash-without-inventory-raises-only-warning.md), [1133](bugs/open/bug-1133-frozen-count-waits-for-pause.md)

## Fixed bugs by cause

Most bugs of the first five causes ended with a redesign: [the acceptors choose the map](decisions/map-consensus.md), they
[recover generations from each other](decisions/generation-recovery.md), and [an inventory](decisions/inventory.md) has replaced
the history of expirations.

- **A restored, copied or outdated map store or state directory was trusted:**
  [44](bugs/fixed/bug-44-wiped-majority-stays-frozen.md), [62](bugs/fixed/bug-62-restart-needs-tcp.md),
  [65](bugs/fixed/bug-65-restored-state-and-false-off.md), [75](bugs/fixed/bug-75-etcd-restore-digest.md),
  [88](bugs/fixed/bug-88-export-before-publication.md), [89](bugs/fixed/bug-89-restored-store-forks.md),
  [93](bugs/fixed/bug-93-stale-maps.md), [97](bugs/fixed/bug-97-recovery-never-ends.md),
  [153](bugs/fixed/bug-153-returning-admin-host.md), [154](bugs/fixed/bug-154-former-store-ignored-seeds.md),
  [155](bugs/fixed/bug-155-announcement-without-map.md), [159](bugs/fixed/bug-159-hard-link-backup.md),
  [160](bugs/fixed/bug-160-acceptor-unusable-map-file.md), [163](bugs/fixed/bug-163-reused-version-number.md),
  [178](bugs/fixed/bug-178-seeds-with-other-keys.md), [191](bugs/fixed/bug-191-listed-acceptor-with-other-keys.md),
  [195](bugs/fixed/bug-195-hung-etcd-member-delays-abort.md), [237](bugs/fixed/bug-237-stalled-disk-blocks-next-map.md),
  [240](bugs/fixed/bug-240-etcd-read-from-every-member.md), [307](bugs/fixed/bug-307-killed-commit-marks-store-as-copy.md),
  [326](bugs/fixed/bug-326-map-file-of-next-signer.md), [327](bugs/fixed/bug-327-interrupted-commit-and-read-only-store.md),
  [330](bugs/fixed/bug-330-acceptor-locks-another-directory.md), [345](bugs/fixed/bug-345-lagging-cell-verifies-stale-store.md),
  [346](bugs/fixed/bug-346-damaged-map-file-stops-recovery.md), [347](bugs/fixed/bug-347-export-overwrites-newer-map-file.md),
  [355](bugs/fixed/bug-355-lost-version-confirms-probe.md), [356](bugs/fixed/bug-356-upgrade-runbook-omits-push.md),
  [368](bugs/fixed/bug-368-lost-version-with-new-home.md), [385](bugs/fixed/bug-385-follow-revives-retired-spares.md),
  [386](bugs/fixed/bug-386-first-commit-disables-cell-check.md), [387](bugs/fixed/bug-387-map-file-blocks-fork-repair.md),
  [388](bugs/fixed/bug-388-current-store-refuses-commits.md), [389](bugs/fixed/bug-389-push-covers-later-cells.md),
  [415](bugs/fixed/bug-415-off-adds-home-without-wait.md), [500](bugs/fixed/bug-500-outdated-topology-reverts-change.md),
  [501](bugs/fixed/bug-501-backup-from-before-migration-votes.md), [502](bugs/fixed/bug-502-ephemeral-controller-forks.md)
- **A change of the map depended on one command running to its end:** [71](bugs/fixed/bug-71-map-apply-fails-needlessly.md),
  [94](bugs/fixed/bug-94-success-without-confirmation.md), [96](bugs/fixed/bug-96-advice-that-froze-volumes.md),
  [236](bugs/fixed/bug-236-concurrent-commit-cancels-abort.md), [250](bugs/fixed/bug-250-resume-refused-same-topology.md),
  [251](bugs/fixed/bug-251-forced-replacement-is-late.md), [268](bugs/fixed/bug-268-commit-for-old-acceptors.md),
  [289](bugs/fixed/bug-289-key-deny-waits-for-udp.md), [348](bugs/fixed/bug-348-off-location-omits-acceptors.md),
  [380](bugs/fixed/bug-380-stale-safe-to-stop.md), [408](bugs/fixed/bug-408-map-hash-breaks-rolling-upgrade.md),
  [416](bugs/fixed/bug-416-forced-replacement-waits-at-announce.md),
  [417](bugs/fixed/bug-417-returning-pod-needs-every-acceptor.md), [418](bugs/fixed/bug-418-abort-after-announce.md),
  [430](bugs/fixed/bug-430-abort-succeeds-after-replacement.md), [431](bugs/fixed/bug-431-resume-succeeds-after-abort.md),
  [432](bugs/fixed/bug-432-repeated-change-omits-retired-acceptors.md), [433](bugs/fixed/bug-433-expire-precedes-off-check.md),
  [439](bugs/fixed/bug-439-resume-succeeds-after-aborted-retirement.md), [449](bugs/fixed/bug-449-rename-at-same-address.md),
  [503](bugs/fixed/bug-503-failed-disk-is-never-excluded.md), [504](bugs/fixed/bug-504-incomplete-recovery-succeeds.md),
  [505](bugs/fixed/bug-505-paused-process-blocks-controllers.md)
- **A change of a cell went ahead although servers could not use the new members, or was aborted needlessly:**
  [43](bugs/fixed/bug-43-joining-members-crash.md), [95](bugs/fixed/bug-95-unusable-new-members.md),
  [127](bugs/fixed/bug-127-session-end-loop.md), [137](bugs/fixed/bug-137-cell-change-resends-all-terms.md),
  [156](bugs/fixed/bug-156-change-completed-after-expiry.md), [157](bugs/fixed/bug-157-stranded-abort-too-late.md),
  [158](bugs/fixed/bug-158-joint-push-without-checks.md), [165](bugs/fixed/bug-165-holder-check-failed-open.md),
  [174](bugs/fixed/bug-174-stranded-abort-missed.md), [192](bugs/fixed/bug-192-holder-check-without-census.md),
  [196](bugs/fixed/bug-196-abort-too-late-for-short-terms.md), [197](bugs/fixed/bug-197-needless-stranded-abort.md),
  [233](bugs/fixed/bug-233-short-lived-processes-abort-change.md), [234](bugs/fixed/bug-234-polling-agents-block-change.md),
  [235](bugs/fixed/bug-235-abstaining-member-confirms-probe.md), [258](bugs/fixed/bug-258-server-outside-check.md),
  [259](bugs/fixed/bug-259-resumed-check-outdated-confirmation.md), [269](bugs/fixed/bug-269-failed-udp-probes-ignored.md),
  [271](bugs/fixed/bug-271-ports-blocked-for-one-client.md), [282](bugs/fixed/bug-282-apply-ignores-blocked-port.md)
- **Generations survived restarts and changes of a cell only with a holder or a command:**
  [161](bugs/fixed/bug-161-generation-unknown-after-change.md), [194](bugs/fixed/bug-194-primary-crash-in-cell-change.md),
  [248](bugs/fixed/bug-248-copy-counted-empty-export.md), [249](bugs/fixed/bug-249-copy-on-narrow-link.md),
  [257](bugs/fixed/bug-257-skipped-copy-left-no-spare-member.md), [280](bugs/fixed/bug-280-abort-forgets-generations.md),
  [281](bugs/fixed/bug-281-handover-after-joint-version.md), [285](bugs/fixed/bug-285-joint-version-without-generations.md),
  [291](bugs/fixed/bug-291-crash-in-rolling-restart.md), [317](bugs/fixed/bug-317-release-in-rolling-restart.md),
  [381](bugs/fixed/bug-381-release-after-missed-refill.md), [410](bugs/fixed/bug-410-expiry-after-missed-refill.md),
  [440](bugs/fixed/bug-440-minority-expiry-blocks-stop.md), [461](bugs/fixed/bug-461-deleted-volumes-keep-generations.md)
- **Acceptors kept a history of expirations, which could not be complete:**
  [145](bugs/fixed/bug-145-failure-counts-as-release.md), [181](bugs/fixed/bug-181-sole-writer-crash-not-reported.md),
  [182](bugs/fixed/bug-182-returning-member-counts-expirations.md), [183](bugs/fixed/bug-183-new-members-omit-vacancies.md),
  [202](bugs/fixed/bug-202-unused-grant-clears-vacancy.md), [207](bugs/fixed/bug-207-status-counts-minority-expirations.md),
  [225](bugs/fixed/bug-225-missed-terms-lower-counts.md), [226](bugs/fixed/bug-226-expiry-checks-fill-narrow-links.md),
  [227](bugs/fixed/bug-227-restarts-outrun-paced-copy.md), [228](bugs/fixed/bug-228-ungranted-attempts-hide-vacancies.md),
  [239](bugs/fixed/bug-239-crash-while-stopping-not-reported.md),
  [261](bugs/fixed/bug-261-restart-before-first-expiry-check.md),
  [262](bugs/fixed/bug-262-competing-standbys-hide-vacancies.md), [275](bugs/fixed/bug-275-failed-serve-hides-vacancy.md),
  [309](bugs/fixed/bug-309-restart-creates-false-vacancies.md), [310](bugs/fixed/bug-310-vacancy-total-below-server-rows.md),
  [333](bugs/fixed/bug-333-staggered-expiry-hides-server.md), [382](bugs/fixed/bug-382-failed-copy-counts-as-complete.md),
  [383](bugs/fixed/bug-383-paced-restart-loses-bare-majority.md), [397](bugs/fixed/bug-397-withdrawal-hides-failed-term.md),
  [411](bugs/fixed/bug-411-unanswered-status-ends-vacancy-wait.md)
- **A diagnosis or a safety check drew conclusions from incomplete evidence:**
  [45](bugs/fixed/bug-45-ok-to-stop-ignores-udp.md), [51](bugs/fixed/bug-51-false-late-renewal-warning.md),
  [69](bugs/fixed/bug-69-false-status.md), [118](bugs/fixed/bug-118-silent-alerts.md),
  [175](bugs/fixed/bug-175-ok-to-stop-without-census.md), [267](bugs/fixed/bug-267-ok-to-stop-planned-members.md),
  [286](bugs/fixed/bug-286-ok-to-stop-outdated-evidence.md), [287](bugs/fixed/bug-287-mixed-wire-formats-in-one-majority.md),
  [288](bugs/fixed/bug-288-ok-to-stop-unreached-planned-member.md),
  [295](bugs/fixed/bug-295-holder-paths-reported-as-lost-majority.md),
  [296](bugs/fixed/bug-296-stop-approved-for-overdue-holder.md), [297](bugs/fixed/bug-297-stop-merges-processes-of-one-name.md),
  [302](bugs/fixed/bug-302-release-between-censuses.md), [303](bugs/fixed/bug-303-ok-to-stop-after-early-pause.md),
  [308](bugs/fixed/bug-308-explain-ignores-wire-format.md), [316](bugs/fixed/bug-316-ok-to-stop-misses-new-session.md),
  [328](bugs/fixed/bug-328-status-with-old-format-majority.md),
  [329](bugs/fixed/bug-329-replies-in-flight-verify-failed-path.md),
  [367](bugs/fixed/bug-367-old-format-rejects-server-credential.md), [446](bugs/fixed/bug-446-explain-omits-stale-copy.md),
  [586](bugs/fixed/bug-586-holder-listed-as-stale.md)
- **Keys and credentials were shared too widely, or their rotation missed a case:**
  [68](bugs/fixed/bug-68-shared-reader-credential.md), [92](bugs/fixed/bug-92-destroyed-keys.md),
  [121](bugs/fixed/bug-121-servers-hold-member-secret.md), [131](bugs/fixed/bug-131-tickets-after-rotation.md),
  [132](bugs/fixed/bug-132-credential-replaces-keyring.md), [133](bugs/fixed/bug-133-exit-report-other-credential.md),
  [184](bugs/fixed/bug-184-rollback-with-server-credentials.md), [193](bugs/fixed/bug-193-rotation-skips-keyring-in-use.md),
  [241](bugs/fixed/bug-241-rotation-leaks-member-key.md), [242](bugs/fixed/bug-242-signing-key-after-restore.md),
  [260](bugs/fixed/bug-260-signing-key-cancels-abort.md), [283](bugs/fixed/bug-283-signing-key-abort-ends-leases.md),
  [284](bugs/fixed/bug-284-lost-key-with-unpushed-joint-version.md),
  [298](bugs/fixed/bug-298-lost-key-blocks-forced-replacement.md), [299](bugs/fixed/bug-299-abort-reinstates-replaced-key.md),
  [304](bugs/fixed/bug-304-lost-key-with-restored-store.md), [305](bugs/fixed/bug-305-survivor-with-previous-signer.md),
  [306](bugs/fixed/bug-306-signing-key-use-reports-unchanged.md), [319](bugs/fixed/bug-319-lost-key-and-all-acceptors.md),
  [357](bugs/fixed/bug-357-signing-key-runbook-needs-export.md), [359](bugs/fixed/bug-359-repeated-rotation-reuses-key-id.md),
  [365](bugs/fixed/bug-365-repeated-rotation-reuses-key-id.md),
  [405](bugs/fixed/bug-405-rotation-advice-copies-outdated-keyring.md),
  [406](bugs/fixed/bug-406-key-edit-blocks-on-own-lock.md), [407](bugs/fixed/bug-407-outdated-acceptor-disables-key-check.md),
  [422](bugs/fixed/bug-422-key-check-skipped-without-map.md), [423](bugs/fixed/bug-423-newest-keyring-is-misidentified.md)
- **A token floor was forgotten or shared:** [35](bugs/fixed/bug-35-falling-tokens.md), [36](bugs/fixed/bug-36-equal-tokens.md),
  [37](bugs/fixed/bug-37-minimum-token-limit.md), [135](bugs/fixed/bug-135-token-near-limit-falls.md),
  [136](bugs/fixed/bug-136-restart-keeps-token.md), [245](bugs/fixed/bug-245-token-falls-after-release.md)
- **A term moved to another group while its members were stalled:** [592](bugs/fixed/bug-592-merge-during-stall.md)
- **A group or a retransmission renewed a term that should have ended:** [129](bugs/fixed/bug-129-long-leases-stall.md),
  [140](bugs/fixed/bug-140-map-change-renews-hung-term.md), [176](bugs/fixed/bug-176-publication-renews-hung-term.md),
  [361](bugs/fixed/bug-361-resumed-term-inherits-expiry.md), [401](bugs/fixed/bug-401-short-term-extended-by-collector.md),
  [427](bugs/fixed/bug-427-retransmissions-extend-abandoned-term.md),
  [434](bugs/fixed/bug-434-expired-term-inherits-long-expiry.md), [459](bugs/fixed/bug-459-hung-volumes-end-healthy-leases.md),
  [573](bugs/fixed/bug-573-renewal-overtakes-release.md)
- **The order of the waiters let the wrong candidate win, or starved one:** [52](bugs/fixed/bug-52-equal-ranks-starve.md),
  [100](bugs/fixed/bug-100-hung-holder-wins-back.md), [114](bugs/fixed/bug-114-wrong-try-errors.md),
  [173](bugs/fixed/bug-173-releaser-wins-at-map-change.md), [186](bugs/fixed/bug-186-try-unavailable-with-majority.md),
  [290](bugs/fixed/bug-290-abandoned-lease-returns-to-holder.md), [292](bugs/fixed/bug-292-try-yields-to-retrying-standby.md),
  [293](bugs/fixed/bug-293-earlier-holder-loses-rank.md), [1041](bugs/fixed/bug-1041-try-waits-for-held-lease.md),
  [1040](bugs/fixed/bug-1040-handover-waits-behind-prepares.md),
  [300](bugs/fixed/bug-300-retrying-standby-starves-others.md), [313](bugs/fixed/bug-313-retrying-copy-starves-other-copy.md),
  [360](bugs/fixed/bug-360-cancelled-attempts-starve-standby.md), [438](bugs/fixed/bug-438-late-refusal-suppresses-propose.md)
- **A report or check of a standby was outdated, or failed needlessly:** [80](bugs/fixed/bug-80-overtaken-transfer.md),
  [98](bugs/fixed/bug-98-standby-that-cannot-acquire.md), [99](bugs/fixed/bug-99-release-without-standby.md),
  [141](bugs/fixed/bug-141-stale-standby-not-told.md), [162](bugs/fixed/bug-162-transfer-to-unable-standby.md),
  [170](bugs/fixed/bug-170-standby-check-under-loss.md), [198](bugs/fixed/bug-198-standby-check-in-cell-change.md),
  [255](bugs/fixed/bug-255-standby-check-of-isolated-holder.md), [278](bugs/fixed/bug-278-close-leaves-standbys.md),
  [279](bugs/fixed/bug-279-crashed-member-keeps-standby.md), [312](bugs/fixed/bug-312-missed-close-keeps-standby.md),
  [362](bugs/fixed/bug-362-outdated-dispute-hides-standby.md), [363](bugs/fixed/bug-363-closed-standby-returns.md),
  [400](bugs/fixed/bug-400-new-term-hides-live-standby.md)
- **A drain or a shutdown inferred its end from a timer:** [152](bugs/fixed/bug-152-drain-drops-suspended-standby.md),
  [350](bugs/fixed/bug-350-close-drops-releases.md), [351](bugs/fixed/bug-351-drain-after-client-restart.md),
  [395](bugs/fixed/bug-395-draining-standby-confirms.md), [396](bugs/fixed/bug-396-close-repeats-release-timeout.md),
  [398](bugs/fixed/bug-398-client-restart-during-drain.md), [412](bugs/fixed/bug-412-drain-cancels-standby-before-grant.md),
  [413](bugs/fixed/bug-413-resume-keeps-withdrawal.md), [414](bugs/fixed/bug-414-blocked-log-delays-agent-exit.md)
- **A lookup or a watch used an old answer, or was late:** [40](bugs/fixed/bug-40-buffered-observations.md),
  [970](bugs/fixed/bug-970-own-pause-throttles-lookups.md), [971](bugs/fixed/bug-971-questions-starve-locates.md),
  [41](bugs/fixed/bug-41-old-answers-in-batch.md), [42](bugs/fixed/bug-42-slow-watcher-starves.md),
  [49](bugs/fixed/bug-49-lookups-behind-firewall.md), [72](bugs/fixed/bug-72-death-of-relay.md),
  [101](bugs/fixed/bug-101-holder-address.md), [115](bugs/fixed/bug-115-false-unknown-at-start.md),
  [138](bugs/fixed/bug-138-dropped-notifications.md), [139](bugs/fixed/bug-139-distant-holders-unknown.md),
  [169](bugs/fixed/bug-169-relay-stops-after-104-days.md), [172](bugs/fixed/bug-172-batch-keeps-unconfirmed-answer.md),
  [185](bugs/fixed/bug-185-watch-report-waits-for-expired-answer.md), [190](bugs/fixed/bug-190-watch-reports-old-answer.md),
  [203](bugs/fixed/bug-203-lookup-names-ended-agent-lease.md), [204](bugs/fixed/bug-204-batch-unknown-under-loss.md),
  [253](bugs/fixed/bug-253-busy-server-lookups-unknown.md), [447](bugs/fixed/bug-447-watch-is-late-after-drain.md),
  [550](bugs/fixed/bug-550-large-batch-loses-fast-holders.md), [630](bugs/fixed/bug-630-watch-unknown-with-short-leases.md)
- **Work or traffic was not paced for the CPU or the path:** [48](bugs/fixed/bug-48-agent-overload.md),
  [54](bugs/fixed/bug-54-slow-mass-takeover.md), [73](bugs/fixed/bug-73-backlogs-and-hangs.md),
  [77](bugs/fixed/bug-77-small-mtu.md), [105](bugs/fixed/bug-105-groups-merge-together.md),
  [107](bugs/fixed/bug-107-concurrent-map-downloads.md), [108](bugs/fixed/bug-108-preemption-after-answers.md),
  [112](bugs/fixed/bug-112-readers-delay-handovers.md), [128](bugs/fixed/bug-128-unknown-base-round-trip.md),
  [375](bugs/fixed/bug-375-cell-change-delays-handovers.md),
  [130](bugs/fixed/bug-130-peer-questions-starve-cell.md), [171](bugs/fixed/bug-171-probe-budget-after-queue.md),
  [460](bugs/fixed/bug-460-large-owner-stalls-acceptor.md)
- **The runtime preempted the goroutine that serves a starved loop:** [581](bugs/fixed/bug-581-polling-start-preempted.md)
- **Unauthenticated or local peers could use resources:** [109](bugs/fixed/bug-109-truncated-control-requests.md),
  [110](bugs/fixed/bug-110-replayed-addresses.md), [111](bugs/fixed/bug-111-work-before-authentication.md),
  [113](bugs/fixed/bug-113-socket-ancestor-directory.md)
- **A descendant or a blocked system call escaped the supervision of `volease run`:**
  [38](bugs/fixed/bug-38-run-without-cap-kill.md), [47](bugs/fixed/bug-47-run-blocked-log.md),
  [64](bugs/fixed/bug-64-run-descendant-survives.md), [81](bugs/fixed/bug-81-run-slow-process-walk.md),
  [82](bugs/fixed/bug-82-run-blocked-guard.md), [83](bugs/fixed/bug-83-run-guard-without-descriptors.md),
  [84](bugs/fixed/bug-84-run-stalled-system-disk.md), [85](bugs/fixed/bug-85-run-blocked-execve.md),
  [86](bugs/fixed/bug-86-run-foreign-proc.md), [87](bugs/fixed/bug-87-run-namespaces.md),
  [102](bugs/fixed/bug-102-run-false-lease-loss.md), [103](bugs/fixed/bug-103-run-inherited-children.md),
  [122](bugs/fixed/bug-122-run-hung-command.md), [147](bugs/fixed/bug-147-run-namespace-evades-kill-pipe.md),
  [148](bugs/fixed/bug-148-run-traced-init-never-crashes.md), [149](bugs/fixed/bug-149-run-descriptors-in-flight.md),
  [150](bugs/fixed/bug-150-run-faults-before-start.md), [177](bugs/fixed/bug-177-run-blocked-init-spares-children.md),
  [179](bugs/fixed/bug-179-run-blocked-fork-keeps-lease.md), [199](bugs/fixed/bug-199-unstarted-command-keeps-lease.md),
  [200](bugs/fixed/bug-200-health-check-start-blocks-deadlines.md), [208](bugs/fixed/bug-208-traced-init-stops-itself.md),
  [218](bugs/fixed/bug-218-exit-code-after-late-guard.md), [219](bugs/fixed/bug-219-broadcast-missed-after-pause.md),
  [243](bugs/fixed/bug-243-blocked-execve-keeps-lease.md), [244](bugs/fixed/bug-244-health-check-fork-stops-renewals.md),
  [270](bugs/fixed/bug-270-blocked-log-fails-health-check.md), [542](bugs/fixed/bug-542-run-spares-adopted-descendant.md)
- **A damaged, replaced or rolled-back copy passed for current:** [55](bugs/fixed/bug-55-stale-copy-recipes.md),
  [142](bugs/fixed/bug-142-failed-write-in-page-cache.md), [146](bugs/fixed/bug-146-wrong-peer-overwrites-volume.md),
  [167](bugs/fixed/bug-167-copy-confirms-itself.md), [252](bugs/fixed/bug-252-truncated-copy-passes-for-current.md),
  [273](bugs/fixed/bug-273-truncation-races-write.md), [274](bugs/fixed/bug-274-truncated-primary-becomes-sole-copy.md),
  [276](bugs/fixed/bug-276-replaced-data-file.md), [277](bugs/fixed/bug-277-data-file-overwritten-in-place.md),
  [390](bugs/fixed/bug-390-refused-create-validates-empty-data.md),
  [441](bugs/fixed/bug-441-replaced-copy-confirms-stale-copy.md), [442](bugs/fixed/bug-442-promote-accepts-partial-rebuild.md),
  [443](bugs/fixed/bug-443-token-confirmed-without-sync.md), [444](bugs/fixed/bug-444-idle-copy-misses-deleted-data.md),
  [486](bugs/fixed/bug-486-snapshot-passes-for-current.md), [506](bugs/fixed/bug-506-snapshot-during-last-write.md),
  [507](bugs/fixed/bug-507-mirrored-write-hides-rollback.md), [509](bugs/fixed/bug-509-wait-for-peers-accepts-wiped-copy.md),
  [510](bugs/fixed/bug-510-remove-copy-deletes-intact-copy.md)
- **A goroutine outlived the call that started it:** [670](bugs/fixed/bug-670-agent-closes-listener-twice.md)
- **A path or a lock no longer referred to the directory in use:** [263](bugs/fixed/bug-263-lock-outlives-close.md),
  [311](bugs/fixed/bug-311-generation-in-swapped-directory.md),
  [322](bugs/fixed/bug-322-generation-loaded-from-cleaned-path.md), [323](bugs/fixed/bug-323-linked-generation-is-replaced.md),
  [324](bugs/fixed/bug-324-directory-swapped-during-start.md), [325](bugs/fixed/bug-325-linked-generation-stored-elsewhere.md),
  [358](bugs/fixed/bug-358-failed-open-keeps-lock.md), [421](bugs/fixed/bug-421-fence-stores-in-replaced-directory.md),
  [435](bugs/fixed/bug-435-linked-data-hides-replaced-directory.md),
  [436](bugs/fixed/bug-436-relative-fence-needs-absolute-path.md), [487](bugs/fixed/bug-487-state-file-locked-after-kill.md)
- **A late write or request reached the next primary:** [90](bugs/fixed/bug-90-late-and-interrupted-writes.md),
  [143](bugs/fixed/bug-143-dead-vm-write-returns.md), [166](bugs/fixed/bug-166-paused-connector-repeats-write.md),
  [206](bugs/fixed/bug-206-killed-connector-answers-eio.md), [238](bugs/fixed/bug-238-nbdkit-outlives-connector.md),
  [458](bugs/fixed/bug-458-nbd-export-lacks-flush.md)
- **A failed disk or a slow peer froze a replicated volume, or made a good copy stale:**
  [126](bugs/fixed/bug-126-primary-disk-error.md), [144](bugs/fixed/bug-144-disk-faults-keep-lease.md),
  [168](bugs/fixed/bug-168-blocked-log-freezes-volume.md), [187](bugs/fixed/bug-187-example-hangs-on-disk-faults.md),
  [188](bugs/fixed/bug-188-unreadable-block-of-new-primary.md), [205](bugs/fixed/bug-205-read-before-bad-block-fails.md),
  [247](bugs/fixed/bug-247-slow-bad-sector-blocks-writes.md), [370](bugs/fixed/bug-370-interrupted-advance-prevents-repair.md),
  [371](bugs/fixed/bug-371-slow-secondary-becomes-stale.md), [391](bugs/fixed/bug-391-older-generation-prevents-repair.md),
  [392](bugs/fixed/bug-392-slow-secondary-never-resynchronizes.md),
  [428](bugs/fixed/bug-428-failed-read-yields-to-stale-copy.md),
  [429](bugs/fixed/bug-429-resynchronized-copy-refused-for-repair.md), [450](bugs/fixed/bug-450-handover-makes-copies-stale.md),
  [452](bugs/fixed/bug-452-sessions-reopen-without-backoff.md),
  [453](bugs/fixed/bug-453-slow-sole-copy-acknowledges-nothing.md), [454](bugs/fixed/bug-454-timeouts-ignore-progress.md),
  [456](bugs/fixed/bug-456-unreachable-primary-keeps-lease.md), [508](bugs/fixed/bug-508-wiped-member-freezes-volume.md),
  [511](bugs/fixed/bug-511-restart-ends-new-session.md), [572](bugs/fixed/bug-572-return-takes-many-syncs.md), [580](bugs/fixed/bug-580-abandoned-request-ends-session.md)
- **A clock stopped, or was the wrong one:** [39](bugs/fixed/bug-39-time-namespace-deadline.md),
  [66](bugs/fixed/bug-66-stopped-clocks.md)
- **An interface broke its contract, or misread its input:** [50](bugs/fixed/bug-50-unnamed-configuration-errors.md),
  [67](bugs/fixed/bug-67-repeated-volume-create.md), [74](bugs/fixed/bug-74-ignored-input.md),
  [116](bugs/fixed/bug-116-go-api-contracts.md), [117](bugs/fixed/bug-117-grpc-receive-limit.md),
  [134](bugs/fixed/bug-134-partial-publication.md), [151](bugs/fixed/bug-151-suspension-resets-version.md),
  [180](bugs/fixed/bug-180-import-names-and-symlinks.md), [209](bugs/fixed/bug-209-import-space-after-quote.md),
  [352](bugs/fixed/bug-352-list-leases-pages.md), [445](bugs/fixed/bug-445-lists-misread.md)
- **A volume could not leave the pod of its creation:** [78](bugs/fixed/bug-78-volume-depends-on-old-pod.md)
- **A document, a unit file or a test was wrong:** [46](bugs/fixed/bug-46-unit-denies-chown.md),
  [70](bugs/fixed/bug-70-bench-passes-without-evidence.md), [79](bugs/fixed/bug-79-contradictory-documents.md),
  [91](bugs/fixed/bug-91-lease-set-snippet.md), [104](bugs/fixed/bug-104-agent-clients-stop-serving.md),
  [119](bugs/fixed/bug-119-audit-passes-bad-histories.md), [120](bugs/fixed/bug-120-recipes-fail-as-written.md),
  [124](bugs/fixed/bug-124-four-pods-failed-in-ci.md), [210](bugs/fixed/bug-210-try-test-races-expiry.md),
  [353](bugs/fixed/bug-353-first-recipe-races.md), [624](bugs/fixed/bug-624-dev-is-ready-too-early.md),
  [625](bugs/fixed/bug-625-agent-file-link.md), [626](bugs/fixed/bug-626-status-page-hides-age-of-check.md),
  [650](bugs/fixed/bug-650-launcher-exit-status-race.md)
- **Stored state was trusted without a check:** [700](bugs/fixed/bug-700-damaged-state-file-loses-write.md),
  [701](bugs/fixed/bug-701-three-first-copies.md), [760](bugs/fixed/bug-760-remount-leaves-copies-stale.md),
  [763](bugs/fixed/bug-763-unreadable-sector-not-repaired.md), [800](bugs/fixed/bug-800-read-error-drops-valid-checksum.md),
  [820](bugs/fixed/bug-820-unreadable-acceptor-state.md), [851](bugs/fixed/bug-851-verification-reads-page-cache.md),
  [852](bugs/fixed/bug-852-restored-directory-after-reboot.md), [853](bugs/fixed/bug-853-old-checksum-survives-power-loss.md),
  [855](bugs/fixed/bug-855-damaged-slot-after-power-loss.md), [857](bugs/fixed/bug-857-zeroed-sector-and-checksum.md),
  [880](bugs/fixed/bug-880-emptied-copy-of-fixed-pair-answers.md), [900](bugs/fixed/bug-900-state-file-growth-on-full-disk.md),
  [901](bugs/fixed/bug-901-promotion-of-partial-rollback.md), [904](bugs/fixed/bug-904-power-loss-hides-lost-history.md),
  [905](bugs/fixed/bug-905-move-during-upgrade.md), [990](bugs/fixed/bug-990-outdated-checksum-restores-old-data.md),
  [994](bugs/fixed/bug-994-repeated-creation-keeps-size.md), [996](bugs/fixed/bug-996-untagged-sector-not-repaired.md),
  [907](bugs/fixed/bug-907-failed-write-to-hole.md), [999](bugs/fixed/bug-999-outdated-checksum-without-tag.md)
- **A secondary did not learn what its primary knew:** [991](bugs/fixed/bug-991-removal-undoes-added-copy.md),
  [992](bugs/fixed/bug-992-secondary-witness-is-overwritten.md), [993](bugs/fixed/bug-993-secondary-keeps-removed-server.md),
  [995](bugs/fixed/bug-995-addition-succeeds-after-term.md), [997](bugs/fixed/bug-997-addition-harms-current-copy.md),
  [811](bugs/fixed/bug-811-snapshot-between-pieces.md), [902](bugs/fixed/bug-902-rollback-within-term-overwrites-witness.md),
  [1020](bugs/fixed/bug-1020-addition-fails-beside-other-change.md), [1021](bugs/fixed/bug-1021-distant-copy-is-not-resynchronized.md),
  [1022](bugs/fixed/bug-1022-repeated-addition-drops-silent-copy.md)
- **The store took the wrong server for the failed one, or waited for a lost one:** [1300](bugs/fixed/bug-1300-primary-that-only-transmits.md),
  [1301](bugs/fixed/bug-1301-outdated-placement-in-connector.md), [1302](bugs/fixed/bug-1302-unreachable-successor.md),
  [1303](bugs/fixed/bug-1303-removal-waits-for-second-lost-server.md)
- **The check for a rollback missed a state, or took another fault for one:**
  [1024](bugs/fixed/bug-1024-interrupted-first-write-hides-rollback.md), [1025](bugs/fixed/bug-1025-snapshot-before-first-write.md),
  [1026](bugs/fixed/bug-1026-outdated-counter-sector.md), [1027](bugs/fixed/bug-1027-written-zeros-get-no-tag.md),
  [1028](bugs/fixed/bug-1028-counter-sync-exceeds-peer-timeout.md), [1029](bugs/fixed/bug-1029-checkpoint-precedes-counter-sync.md),
  [1030](bugs/fixed/bug-1030-torn-counter-hides-rollback.md), [1031](bugs/fixed/bug-1031-periodic-update-completes-low-counter.md),
  [1023](bugs/fixed/bug-1023-rollback-of-last-write.md), [1200](bugs/fixed/bug-1200-failed-sync-completes-counter.md)
- **A version number did not identify a map:** [702](bugs/fixed/bug-702-recovery-forks-map.md),
  [703](bugs/fixed/bug-703-rollback-before-key-rotation.md), [750](bugs/fixed/bug-750-recovery-without-survivor.md),
  [910](bugs/fixed/bug-910-announced-map-freezes-pod.md), [911](bugs/fixed/bug-911-rollback-with-late-peers.md),
  [981](bugs/fixed/bug-981-recovery-misses-running-servers.md), [987](bugs/fixed/bug-987-recovery-misses-informed-server.md), [972](bugs/fixed/bug-972-recovery-after-acceptor-restart.md),
  [1002](bugs/fixed/bug-1002-recovery-accepts-any-confirmation.md), [1003](bugs/fixed/bug-1003-recovery-ignores-replacements.md), [1004](bugs/fixed/bug-1004-second-round-keeps-deletion.md),
  [1005](bugs/fixed/bug-1005-rotation-skips-unknown-acceptor.md)
- **One volume could get two IDs:** [704](bugs/fixed/bug-704-idempotency-key-gives-second-id.md),
  [705](bugs/fixed/bug-705-import-gives-second-id.md), [706](bugs/fixed/bug-706-members-without-vote-count-as-evidence.md),
  [862](bugs/fixed/bug-862-deletion-uses-outdated-map.md), [923](bugs/fixed/bug-923-import-variants-give-second-id.md),
  [925](bugs/fixed/bug-925-deletion-ignores-stale-copy.md), [980](bugs/fixed/bug-980-deletion-uses-outdated-votes.md)
- **A former member kept state of a volume:** [982](bugs/fixed/bug-982-former-members-keep-generation.md),
  [983](bugs/fixed/bug-983-deletion-mark-survives-move.md), [973](bugs/fixed/bug-973-deleted-generation-spreads.md)
- **Success or a diagnosis was reported without evidence:** [707](bugs/fixed/bug-707-second-controller-hides-frozen-volumes.md),
  [708](bugs/fixed/bug-708-import-drops-column-or-fails-halfway.md),
  [709](bugs/fixed/bug-709-standby-minimum-token-is-outdated.md), [710](bugs/fixed/bug-710-current-copy-refuses-term.md),
  [711](bugs/fixed/bug-711-failed-state-file-counts-as-current.md), [712](bugs/fixed/bug-712-corrected-creation.md),
  [713](bugs/fixed/bug-713-wave-that-holder-cannot-follow.md),
  [714](bugs/fixed/bug-714-control-request-not-bound-to-credential.md),
  [715](bugs/fixed/bug-715-header-gives-up-suspended-term.md), [761](bugs/fixed/bug-761-power-loss-blocks-promotion.md),
  [850](bugs/fixed/bug-850-removal-by-other-address.md), [854](bugs/fixed/bug-854-eviction-reports-needed-copy.md),
  [856](bugs/fixed/bug-856-promotion-during-upgrade.md), [863](bugs/fixed/bug-863-explain-blames-waiting-copy.md),
  [867](bugs/fixed/bug-867-trust-corrupts-configuration.md), [881](bugs/fixed/bug-881-repeated-lease-id-lowers-generation.md)
- **Fast failover missed a transition:** [598](bugs/fixed/bug-598-unestablished-session-waits-for-tick.md),
  [740](bugs/fixed/bug-740-majority-in-own-rack-freezes.md), [741](bugs/fixed/bug-741-wait-until-valid-misses-wakeup.md),
  [742](bugs/fixed/bug-742-suspension-outlasts-stall.md), [743](bugs/fixed/bug-743-short-partition-on-long-link.md),
  [744](bugs/fixed/bug-744-standby-absent-after-lapse.md), [745](bugs/fixed/bug-745-distant-client-finds-no-fast-holder.md),
  [747](bugs/fixed/bug-747-carrier-loss-ends-terms.md), [1080](bugs/fixed/bug-1080-standby-fails-with-holder.md),
  [1081](bugs/fixed/bug-1081-retired-monitor-ends-terms.md),
  [1082](bugs/fixed/bug-1082-rounds-prolong-suspension.md), [1083](bugs/fixed/bug-1083-probes-stay-in-own-rack.md)
- **A distant monitor counted as a slow one:** [1365](bugs/fixed/bug-1365-no-fast-failover-at-long-round-trips.md)
- **A starved owner kept its short timeout, or gave it up for too long:** [721](bugs/fixed/bug-721-unreported-owner-stays-suspended.md),
  [885](bugs/fixed/bug-885-hold-down-outlasts-load.md)
- **Urgent requests replaced each other's probes:** [940](bugs/fixed/bug-940-urgent-probes-without-end.md)
- **A resumed liveness lease revived an ended term:** [941](bugs/fixed/bug-941-resumed-liveness-lease-revives-ended-term.md)
- **A large watch ended its own process's leases:** [942](bugs/fixed/bug-942-large-watch-ends-own-leases.md)
- **An owner took every lapse for a reported one:** [543](bugs/fixed/bug-543-unreported-lapse-ends-new-terms.md)
- **A change of the map or of a key waited for too much, or for too little:**
  [612](bugs/fixed/bug-612-failed-disks-during-change.md), [751](bugs/fixed/bug-751-move-needs-more-than-majority.md),
  [752](bugs/fixed/bug-752-reused-address-blocks-replacement.md),
  [830](bugs/fixed/bug-830-path-report-stays-at-retired-acceptor.md),
  [864](bugs/fixed/bug-864-forced-rotation-spares-acceptor.md), [865](bugs/fixed/bug-865-repeated-rotation-deletes-used-key.md),
  [866](bugs/fixed/bug-866-unusable-spare-blocks-repair.md), [868](bugs/fixed/bug-868-signing-key-during-wave.md),
  [913](bugs/fixed/bug-913-partition-aborts-pinned-wave.md), [984](bugs/fixed/bug-984-rotation-misses-server-with-members-keyring.md)
- **A slow node was given more work:** [720](bugs/fixed/bug-720-starved-host-collapses.md),
  [930](bugs/fixed/bug-930-map-searches-starve-acceptors.md), [1062](bugs/fixed/bug-1062-registrations-starve-acceptors.md), [1063](bugs/fixed/bug-1063-echo-is-read-as-incarnation.md)
- **A cost or a limit held only for small sizes:** [1180](bugs/fixed/bug-1180-large-volume-ends-term.md), [1181](bugs/fixed/bug-1181-large-rebuild-never-ends.md),
  [1182](bugs/fixed/bug-1182-full-agent-exits-late.md)
- **A descriptor outlived its file:** [1152](bugs/fixed/bug-1152-sync-overlaps-close.md)
- **No call canceled a deletion:** [988](bugs/fixed/bug-988-kept-volume-loses-generation.md)
- **One sample could not tell two states apart:** [928](bugs/fixed/bug-928-new-holder-shows-as-awaiting-copy.md)
- **An edited file counted as read:** [1130](bugs/fixed/bug-1130-rotation-trusts-edited-file.md), [1222](bugs/fixed/bug-1222-forced-rotation-cuts-off-listed-server.md), [1350](bugs/fixed/bug-1350-forced-rotation-keeps-copied-credential.md)
- **An answer counted as a vote:** [1221](bugs/fixed/bug-1221-forced-rotation-counts-nonvoter.md)
- **An input selected another ID:** [1220](bugs/fixed/bug-1220-serving-pod-gives-second-id.md), [1223](bugs/fixed/bug-1223-list-drops-rows-ids-and-names.md)
- **A refusal was wider than the ambiguity:** [1340](bugs/fixed/bug-1340-list-refuses-unambiguous-rows.md), [1351](bugs/fixed/bug-1351-list-selects-parent.md)
- **A stated limit was never run:** [1132](bugs/fixed/bug-1132-slow-inventory-check-is-dropped.md),
  [1134](bugs/fixed/bug-1134-planner-is-quadratic.md), [1135](bugs/fixed/bug-1135-move-at-cell-limit-blocks-repairs.md)
- **A command knew only the map's acceptors:** [1001](bugs/fixed/bug-1001-rotation-skips-joining-acceptor.md), [1225](bugs/fixed/bug-1225-rotation-skips-returning-acceptor.md)
- **A client knew only its own map's acceptors:** [1224](bugs/fixed/bug-1224-abandoned-map-lacks-all-acceptors.md)
- **A bounded search always asked the same nodes:** [989](bugs/fixed/bug-989-limited-search-ends-in-hung-pod.md), [1000](bugs/fixed/bug-1000-limited-search-ends-at-dead-pod.md)
- **A rule for overload also acted without one:** [951](bugs/fixed/bug-951-lookups-postpone-session-timeout.md),
  [952](bugs/fixed/bug-952-rare-stalls-prolong-yielding.md), [1060](bugs/fixed/bug-1060-overload-postpones-session-timeout.md)
- **A change of the monitor needed no evidence of reach:** [1085](bugs/fixed/bug-1085-map-starts-fallback-without-reach.md)
- **A retransmission took the same path:** [1240](bugs/fixed/bug-1240-renewals-stay-on-dead-port.md)
- **A retransmission left the path that worked:** [1360](bugs/fixed/bug-1360-retransmissions-move-to-dead-port.md)
- **A move discarded the answers that a term needed:** [1061](bugs/fixed/bug-1061-move-discards-pending-renewal.md)
- **A watch had no standing wait that could reach it:** [746](bugs/fixed/bug-746-watch-is-late-with-two-members-down.md),
  [870](bugs/fixed/bug-870-watch-stays-late-after-partition.md), [871](bugs/fixed/bug-871-firewall-drops-pushes.md),
  [1064](bugs/fixed/bug-1064-old-watcher-misses-push.md), [1065](bugs/fixed/bug-1065-rolled-back-member-gets-no-waits.md),
  [1160](bugs/fixed/bug-1160-exited-watchers-displace-live-watch.md), [1161](bugs/fixed/bug-1161-exited-watchers-fill-wait-table.md)
- **Dead entries or unbounded steps delayed live ones:** [722](bugs/fixed/bug-722-crash-loops-disable-failover.md),
  [723](bugs/fixed/bug-723-large-move-ends-leases.md),
  [724](bugs/fixed/bug-724-volume-floors-stall-acceptors.md), [725](bugs/fixed/bug-725-large-client-pauses-other-sessions.md),
  [726](bugs/fixed/bug-726-deletions-stall-handovers.md), [727](bugs/fixed/bug-727-crashed-waiters-freeze-volume.md),
  [728](bugs/fixed/bug-728-connection-limit-costs-leases.md), [729](bugs/fixed/bug-729-restarted-client-is-refused.md),
  [730](bugs/fixed/bug-730-slow-and-hung-disks.md),
  [886](bugs/fixed/bug-886-slow-peer-delays-first-vote.md), [887](bugs/fixed/bug-887-crashed-waiters-delay-takeover.md),
  [888](bugs/fixed/bug-888-crash-loops-change-monitors.md), [889](bugs/fixed/bug-889-start-hides-mass-silence.md),
  [1150](bugs/fixed/bug-1150-looping-acceptor-is-never-replaced.md), [1151](bugs/fixed/bug-1151-crashed-waiters-hide-standby.md)
- **A call or a command did not end, could not be repeated, or kept an old setting:**
  [762](bugs/fixed/bug-762-interrupted-creation.md), [764](bugs/fixed/bug-764-outdated-rank.md),
  [770](bugs/fixed/bug-770-request-recipe-hangs.md), [771](bugs/fixed/bug-771-release-exited-never-returns.md),
  [772](bugs/fixed/bug-772-drain-fails-after-deletion.md), [773](bugs/fixed/bug-773-import-blocks-on-pipe.md),
  [774](bugs/fixed/bug-774-long-transfer-name.md), [775](bugs/fixed/bug-775-agent-keeps-old-certificate.md),
  [860](bugs/fixed/bug-860-stopped-restart-leaves-agent-draining.md),
  [922](bugs/fixed/bug-922-piped-import-writes-beside-symlink.md), [986](bugs/fixed/bug-986-name-with-id-breaks-inventory.md)
- **An alert was false or missing:** [780](bugs/fixed/bug-780-outage-raises-no-critical-alert.md),
  [781](bugs/fixed/bug-781-maintenance-raises-critical-alert.md),
  [782](bugs/fixed/bug-782-denied-server-raises-firewall-alert.md), [920](bugs/fixed/bug-920-udp-probes-miscount-voters.md),
  [921](bugs/fixed/bug-921-failover-raises-critical-alert.md),
  [924](bugs/fixed/bug-924-cut-off-controller-reports-frozen-volumes.md),
  [926](bugs/fixed/bug-926-upgrade-raises-critical-alert.md)
