# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]

tests:
  - name: controller "b" never reaches a majority, and controller "a" stops after 10 minutes
    interval: 1m
    input_series:
      - {series: 'volease_map_version{job="volease", instance="acceptor"}', values: 2x20}
      - {series: 'volease_controller_ready{job="volease", instance="a"}', values: 1x9 stale}
      - {series: 'volease_controller_ready{job="volease", instance="b"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: VoleaseNoWorkingController}
      - eval_time: 16m
        alertname: VoleaseNoWorkingController
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "No controller runs and can change the map, so nothing repairs the cells"}

  - name: a repair finishes waves for 15 minutes and then stalls, and only controller "b" refuses at first
    interval: 1m
    input_series:
      - {series: 'volease_controller_ready{job="volease", instance="a"}', values: 1x40}
      - {series: 'volease_controller_ready{job="volease", instance="b"}', values: 1x40}
      - {series: 'volease_controller_repair_refused{job="volease", instance="a"}', values: 0x19 1x20}
      - {series: 'volease_controller_repair_refused{job="volease", instance="b"}', values: 1x40}
      - {series: 'volease_controller_acceptors{job="volease", instance="a", state="excluded"}', values: 0 1x39}
      - {series: 'volease_controller_cells{job="volease", instance="a", state="pending"}', values: 0 3x39}
      - {series: 'volease_controller_commits_total{job="volease", instance="a", action="finish"}', values: 0+1x15 15x24}
    alert_rule_test:
      - {eval_time: 0m, alertname: VoleaseAcceptorExcluded}
      - {eval_time: 15m, alertname: VoleaseMapChangeStalled}
      - {eval_time: 15m, alertname: VoleaseRepairRefused}
      - eval_time: 15m
        alertname: VoleaseAcceptorExcluded
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "Acceptors that the controller has excluded: 1"}
      - eval_time: 35m
        alertname: VoleaseMapChangeStalled
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "Cells whose change makes no progress: 3"}
      - eval_time: 35m
        alertname: VoleaseRepairRefused
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "The controller will not replace the unresponsive acceptors"}

  - name: a cell of five loses one member every 10 minutes, the third by a restart wait
    interval: 1m
    input_series:
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="a", cell="0", set="current", size="5"}', values: 1x40}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="b", cell="0", set="current", size="5"}', values: 1x40}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="c", cell="0", set="current", size="5"}', values: 1x29 0x10}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="d", cell="0", set="current", size="5"}', values: 1x19 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="e", cell="0", set="current", size="5"}', values: 1x9 stale}
    alert_rule_test:
      - {eval_time: 19m, alertname: VoleaseCellAtRisk}
      - {eval_time: 29m, alertname: VoleaseCellWithoutMajority}
      - eval_time: 29m
        alertname: VoleaseCellAtRisk
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "Cells that tolerate no further failure: 1"}
      - eval_time: 32m
        alertname: VoleaseCellWithoutMajority
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "Cells without a voting majority: 1"}

  - name: a minority of two cells reports awaited volumes, and after 10 minutes a majority
    interval: 1m
    input_series:
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="a", cell="0", size="5", state="awaited"}', values: 900x20}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="b", cell="0", size="5", state="awaited"}', values: 700x20}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="c", cell="0", size="5", state="awaited"}', values: 0x9 500x10}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="d", cell="0", size="5", state="awaited"}', values: 0x20}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="e", cell="0", size="5", state="awaited"}', values: 0x20}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="a", cell="1", size="3", state="awaited"}', values: 9x20}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="b", cell="1", size="3", state="awaited"}', values: 0x9 2x10}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="c", cell="1", size="3", state="awaited"}', values: 0x20}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="c", cell="1", size="3", state="renewed"}', values: 40x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: VoleaseStandbysWithoutHolder}
      - eval_time: 12m
        alertname: VoleaseStandbysWithoutHolder
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "Volumes that have a standby but no holder: 502"}

  - name: one acceptor has an old inventory check, all report frozen volumes after 5 minutes, and none has a check after 10
    interval: 1m
    input_series:
      - {series: 'volease_inventory_volumes{job="volease", instance="a", state="without_primary"}', values: 9x4 4x4 stale}
      - {series: 'volease_inventory_volumes{job="volease", instance="b", state="without_primary"}', values: 0x4 4x4 stale}
      - {series: 'volease_inventory_volumes{job="volease", instance="c", state="without_primary"}', values: 0x4 4x4 stale}
      - {series: 'volease_inventory_checked{job="volease", instance="a"}', values: 1x9 0x20}
      - {series: 'volease_inventory_checked{job="volease", instance="d"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 4m, alertname: VoleaseVolumesWithoutPrimary}
      - eval_time: 7m
        alertname: VoleaseVolumesWithoutPrimary
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "Volumes of the inventory without a primary: 4"}
      - {eval_time: 20m, alertname: VoleaseVolumesNotChecked}
      - eval_time: 26m
        alertname: VoleaseVolumesNotChecked
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "Volumes without a primary are not checked"}

  - name: two members are cut off 3 minutes apart, while the holder keeps its leases
    interval: 1m
    input_series:
      - {series: 'volease_acceptor_cell_failed_leases_total{job="volease", instance="a", cell="0", size="3"}', values: 0x1 9x8}
      - {series: 'volease_acceptor_cell_failed_leases_total{job="volease", instance="b", cell="0", size="3"}', values: 0x4 9x5}
      - {series: 'volease_acceptor_cell_failed_leases_total{job="volease", instance="c", cell="0", size="3"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: VoleaseHolderFailed}

  - name: a minority reports overdue leases, and in one scrape a majority
    interval: 1m
    input_series:
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="a", cell="0", size="3", state="overdue"}', values: 9x10}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="b", cell="0", size="3", state="overdue"}', values: 0x3 7 0x5}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="c", cell="0", size="3", state="overdue"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 3m, alertname: VoleaseLeasesOverdue}
      - eval_time: 5m
        alertname: VoleaseLeasesOverdue
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "Leases whose holder has stopped renewing: 7"}
      - {eval_time: 8m, alertname: VoleaseLeasesOverdue}

  - name: a joint cell of three needs a majority of both sets
    interval: 1m
    input_series:
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="a", cell="0", set="current", size="3"}', values: 1x20}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="b", cell="0", set="current", size="3"}', values: 1x20}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="a", cell="0", set="next", size="3"}', values: 1x20}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="d", cell="0", set="next", size="3"}', values: 1x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: VoleaseCellWithoutMajority}
      - eval_time: 12m
        alertname: VoleaseCellWithoutMajority
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "Cells without a voting majority: 1"}

  - name: node "bad" has every fault, and node "good" has only a routine restart and shed lookups
    interval: 1m
    input_series:
      - {series: 'up{job="volease", instance="bad"}', values: 0x20}
      - {series: 'up{job="volease", instance="good"}', values: 1x19 0}
      - {series: 'up{job="other", instance="unrelated"}', values: 0x20}
      - {series: 'volease_agent_expirations_total{job="volease", instance="bad"}', values: 0x18 3 3}
      - {series: 'volease_agent_expirations_total{job="volease", instance="good"}', values: 7x18 0 0}
      - {series: 'volease_agent_keep_alive_timeouts_total{job="volease", instance="bad"}', values: 0x18 3 3}
      - {series: 'volease_agent_keep_alive_timeouts_total{job="volease", instance="good"}', values: 7x18 0 0}
      - {series: 'volease_acceptor_state{job="volease", instance="bad", state="no-map"}', values: 1x15 0x4}
      - {series: 'volease_acceptor_state{job="volease", instance="bad", state="not-enrolled"}', values: 0x15 1x4}
      - {series: 'volease_acceptor_state{job="volease", instance="good", state="ready"}', values: 1x19 0}
      - {series: 'volease_acceptor_state{job="volease", instance="good", state="restart-wait"}', values: 0x19 1}
      - {series: 'volease_acceptor_renewal_margin_seconds{job="volease", instance="bad"}', values: 2x20}
      - {series: 'volease_acceptor_renewal_margin_seconds{job="volease", instance="good"}', values: 7x20}
      - {series: 'volease_acceptor_renew_interval_seconds{job="volease", instance="bad"}', values: 3x20}
      - {series: 'volease_acceptor_renew_interval_seconds{job="volease", instance="good"}', values: 3x20}
      - {series: 'volease_dropped_datagrams_total{job="volease", instance="bad", class="renewal", reason="queue_full"}', values: 0+5x20}
      - {series: 'volease_dropped_datagrams_total{job="volease", instance="good", class="lookup", reason="queue_full"}', values: 0+5x20}
      - {series: 'volease_rejected_datagrams_total{job="volease", instance="bad", reason="unauthenticated"}', values: 0+5x20}
      - {series: 'volease_rejected_datagrams_total{job="volease", instance="good", reason="misaddressed"}', values: 0+5x20}
      - {series: 'volease_acceptor_stored_map_version{job="volease", instance="bad"}', values: 4x20}
      - {series: 'volease_acceptor_stored_map_version{job="volease", instance="good"}', values: 5x20}
      - {series: 'volease_acceptor_map_store_failed{job="volease", instance="bad"}', values: 1x20}
      - {series: 'volease_acceptor_map_store_failed{job="volease", instance="good"}', values: 0x19 1}
      - {series: 'volease_acceptor_unreachable_reports{job="volease", instance="good", member="a1"}', values: 2x20}
      - {series: 'volease_acceptor_unreachable_reports{job="volease", instance="bad", member="a1"}', values: 1x20}
      - {series: 'volease_acceptor_unreachable_reports{job="volease", instance="good", member="a2"}', values: 0x19 1}
      - {series: 'volease_acceptor_udp_unreachable_peers{job="volease", instance="bad"}', values: 1x20}
      - {series: 'volease_acceptor_udp_unreachable_peers{job="volease", instance="good"}', values: 0x19 1}
      - {series: 'volease_map_version{job="volease", instance="good"}', values: 5x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: VoleaseNodeDown
        exp_alerts:
          - exp_labels: &warning {job: volease, instance: bad, severity: warning}
            exp_annotations: {summary: "bad is down, or its event loop does not respond"}
      - eval_time: 20m
        alertname: VoleaseLeasesExpired
        exp_alerts:
          - exp_labels: {job: volease, instance: bad, severity: critical}
            exp_annotations: {summary: Leases of bad expired}
      - eval_time: 20m
        alertname: VoleaseClientKeepAliveTimeout
        exp_alerts:
          - exp_labels: *warning
            exp_annotations: {summary: A client of bad stopped sending keep-alives}
      - eval_time: 20m
        alertname: VoleaseAcceptorNotReady
        exp_alerts:
          - exp_labels: *warning
            exp_annotations: {summary: bad has not been ready for 10 minutes}
      - eval_time: 20m
        alertname: VoleaseRenewalMarginLow
        exp_alerts:
          - exp_labels: *warning
            exp_annotations: {summary: Renewals reach bad with only 2s left}
      - eval_time: 20m
        alertname: VoleaseRenewalsDropped
        exp_alerts:
          - exp_labels: *warning
            exp_annotations: {summary: bad drops renewal datagrams}
      - eval_time: 20m
        alertname: VoleaseAuthenticationFailures
        exp_alerts:
          - exp_labels: {job: volease, instance: bad, severity: warning, reason: unauthenticated}
            exp_annotations: {summary: bad receives datagrams that fail authentication}
      - eval_time: 20m
        alertname: VoleaseAcceptorMapStale
        exp_alerts:
          - exp_labels: *warning
            exp_annotations: {summary: bad has not stored the newest map}
      - eval_time: 20m
        alertname: VoleaseAcceptorMapStoreFailed
        exp_alerts:
          - exp_labels: *warning
            exp_annotations: {summary: bad cannot write to its state directory}
      - eval_time: 20m
        alertname: VoleaseMemberUnreachableForClients
        exp_alerts:
          - exp_labels: {job: volease, member: a1, severity: warning}
            exp_annotations: {summary: 3 servers or lookup clients cannot reach a1}
      - eval_time: 20m
        alertname: VoleaseAcceptorUDPUnreachable
        exp_alerts:
          - exp_labels: *warning
            exp_annotations: {summary: An acceptor answers bad on TCP but not on UDP}

  - name: a minority reports expirations, and after 10 minutes a majority, one of which misses a scrape later
    interval: 1m
    input_series:
      - {series: 'volease_acceptor_cell_failed_leases_total{job="volease", instance="a", cell="0", size="3"}', values: 0x3 9x5 11x20}
      - {series: 'volease_acceptor_cell_failed_leases_total{job="volease", instance="b", cell="0", size="3"}', values: 0x9 2x9 stale 2x9}
      - {series: 'volease_acceptor_cell_failed_leases_total{job="volease", instance="c", cell="0", size="3"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 6m, alertname: VoleaseHolderFailed}
      - eval_time: 11m
        alertname: VoleaseHolderFailed
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "Leases that ended without a release in the last 5 minutes: 2"}
      - {eval_time: 22m, alertname: VoleaseHolderFailed}

  - name: node "bad" crashes in its restart wait and misses every third scrape, and node "good" restarts once
    interval: 1m
    input_series:
      - {series: 'volease_acceptor_state{job="volease", instance="bad", state="restart-wait"}', values: 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1}
      - {series: 'process_start_time_seconds{job="volease", instance="bad"}', values: 0 60 stale 180 240 stale 360 420 stale 540 600 stale 720}
      - {series: 'process_start_time_seconds{job="volease", instance="good"}', values: 0x5 360x6}
    alert_rule_test:
      - eval_time: 12m
        alertname: VoleaseAcceptorNotReady
        exp_alerts:
          - exp_labels: *warning
            exp_annotations: {summary: bad has not been ready for 10 minutes}
      - eval_time: 12m
        alertname: VoleaseNodeRestarting
        exp_alerts:
          - exp_labels: *warning
            exp_annotations: {summary: bad has restarted at least 3 times in 10 minutes}

  - name: a server falls back briefly and later for good, and leases are suspended once and later every minute
    interval: 1m
    input_series:
      - {series: 'volease_acceptor_failover_servers{job="volease", instance="a", mode="fallback"}', values: 0x4 1 0x13 1x20}
      - {series: 'volease_monitor_holding_down{job="volease", instance="a"}', values: 0x40}
      - {series: 'volease_monitor_holding_down{job="volease-2", instance="a"}', values: 0x19 1x20}
      - {series: 'volease_monitor_events_total{job="volease", instance="a", event="suspension"}', values: 0x2 500x16 500+500x20}
    alert_rule_test:
      - {eval_time: 11m, alertname: VoleaseFastFailoverUnavailable}
      - {eval_time: 14m, alertname: VoleaseLeasesSuspended}
      - eval_time: 35m
        alertname: VoleaseFastFailoverUnavailable
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "Some volumes would wait a whole lease duration for a failover"}
          - exp_labels: {job: volease-2, severity: warning}
            exp_annotations: {summary: "Some volumes would wait a whole lease duration for a failover"}
      - eval_time: 35m
        alertname: VoleaseLeasesSuspended
        exp_alerts:
          - exp_labels: {job: volease, severity: warning}
            exp_annotations: {summary: "Servers keep losing their liveness leases, which pauses their I/O"}

  - name: all members of cell 0 stop after 5 minutes, and all acceptors after 10
    interval: 15s
    input_series:
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="a", cell="0", set="current", size="3"}', values: 1x19 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="b", cell="0", set="current", size="3"}', values: 1x19 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="c", cell="1", set="current", size="3"}', values: 1x39 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="d", cell="1", set="current", size="3"}', values: 1x39 stale}
      - {series: 'volease_acceptor_map_cells{job="volease", instance="c"}', values: 2x39 stale}
      - {series: 'volease_acceptor_records{job="volease", instance="c"}', values: 0x39 stale}
      - {series: 'up{job="volease", instance="c"}', values: 1x39 0x400}
    alert_rule_test:
      - {eval_time: 5m, alertname: VoleaseCellWithoutMajority}
      - eval_time: 7m
        alertname: VoleaseCellWithoutMajority
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "Cells without a voting majority: 1"}
      - {eval_time: 9m, alertname: VoleaseAllAcceptorsDown}
      - eval_time: 12m
        alertname: VoleaseAllAcceptorsDown
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "No acceptor of the cluster answers"}
      - eval_time: 100m
        alertname: VoleaseAllAcceptorsDown
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "No acceptor of the cluster answers"}

  - name: two cells are replaced a minute apart, and each evaluation sees the old members after a change and the new ones before it
    interval: 15s
    input_series:
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="a", cell="0", set="current", size="3"}', values: 1x7 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="b", cell="0", set="current", size="3"}', values: 1x7 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="a", cell="1", set="current", size="3"}', values: 1x11 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="b", cell="1", set="current", size="3"}', values: 1x11 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="c", cell="0", set="current", size="3"}', values: 1x20}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="c", cell="1", set="current", size="3"}', values: 1x20}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="d", cell="0", set="next", size="3"}', values: _x8 1 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="d", cell="1", set="next", size="3"}', values: _x12 1 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="d", cell="0", set="current", size="3"}', values: _x9 1x12}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="d", cell="1", set="current", size="3"}', values: _x13 1x12}
    alert_rule_test:
      - {eval_time: 3m, alertname: VoleaseCellWithoutMajority}
      - {eval_time: 4m, alertname: VoleaseCellWithoutMajority}

  - name: all members of a joint cell's next set stop after 5 minutes
    interval: 15s
    input_series:
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="a", cell="0", set="current", size="3"}', values: 1x40}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="b", cell="0", set="current", size="3"}', values: 1x40}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="a", cell="0", set="next", size="3"}', values: 0x40}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="c", cell="0", set="next", size="3"}', values: 1x19 stale}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="d", cell="0", set="next", size="3"}', values: 1x19 stale}
    alert_rule_test:
      - {eval_time: 5m, alertname: VoleaseCellWithoutMajority}
      - eval_time: 7m
        alertname: VoleaseCellWithoutMajority
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "Cells without a voting majority: 1"}

  - name: member "b" answers one prober on UDP for 5 minutes, and then none
    interval: 15s
    input_series:
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="a", cell="0", set="current", size="3"}', values: 1x40}
      - {series: 'volease_acceptor_cell_voting{job="volease", instance="b", cell="0", set="current", size="3"}', values: 1x40}
      - {series: 'volease_acceptor_info{job="volease", instance="b", member="b"}', values: 1x40}
      - {series: 'volease_acceptor_peer_udp_reachable{job="volease", instance="a", member="b"}', values: 1x19 0x20}
      - {series: 'volease_acceptor_peer_udp_reachable{job="volease", instance="c", member="b"}', values: 0x40}
    alert_rule_test:
      - {eval_time: 5m, alertname: VoleaseCellWithoutMajority}
      - eval_time: 7m
        alertname: VoleaseCellWithoutMajority
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "Cells without a voting majority: 1"}

  - name: new volumes wait briefly for their primaries, and after 5 minutes two stay without one
    interval: 15s
    input_series:
      - {series: 'volease_inventory_volumes{job="volease", instance="a", state="without_primary"}', values: 3x40}
      - {series: 'volease_inventory_frozen_volumes{job="volease", instance="a"}', values: 0x19 2x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: VoleaseVolumesWithoutPrimary}
      - eval_time: 5m
        alertname: VoleaseVolumesWithoutPrimary
        exp_alerts:
          - exp_labels: {job: volease, severity: critical}
            exp_annotations: {summary: "Volumes of the inventory without a primary: 2"}

  - name: acceptors without the count of frozen volumes report two short waits that are 45 s apart
    interval: 15s
    input_series:
      - {series: 'volease_inventory_volumes{job="volease", instance="a", state="without_primary"}', values: 0x4 1 0 0 1 0}
    alert_rule_test:
      - {eval_time: 2m, alertname: VoleaseVolumesWithoutPrimary}

  - name: 5 leases are released without a controller, and then a standby takes over the 50 leases of a failed holder
    interval: 15s
    input_series:
      - {series: 'volease_acceptor_cell_failed_leases_total{job="volease", instance="a", cell="0", size="3"}', values: 0x7 50x20}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="a", cell="0", size="3", state="renewed"}', values: 55x5 50x22}
      - {series: 'volease_inventory_checked{job="volease", instance="a"}', values: 0x28}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{severity="critical"}'}
