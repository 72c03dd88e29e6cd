# Prometheus alert rules; docs/runbooks/troubleshooting.md gives the response to each.
# They expect one job per cluster, with a name that starts with "volease".
groups:
  - name: volease
    rules:
      # Scrapes fall on both sides of a change of the map, so a member counts for 45 s after its last vote in a set.
      # One that no peer reaches on UDP does not count. All members of a cell probe each other, so a healthy majority always counts.
      - record: job_cell:volease:recent_voters
        expr: |
          sum by (job, cell, set, size) (
            (max_over_time(volease_acceptor_cell_voting[45s]) or volease_acceptor_cell_voting)
            unless on (job, instance) (volease_acceptor_info and on (job, member) max by (job, member) (
              max_over_time(volease_acceptor_peer_udp_reachable[45s]) or volease_acceptor_peer_udp_reachable
            ) == 0)
          )

      - record: job_cell:volease:has_majority
        expr: group by (job, cell, set) (job_cell:volease:recent_voters{size="5"} >= 3 or job_cell:volease:recent_voters{size="3"} >= 2)

      # The next set counts once the cell has been joint for so long that all its members were scraped.
      - record: job:volease:available_cells
        expr: |
          count by (job) (job_cell:volease:has_majority{set="current"} unless on (job, cell) (
            volease_acceptor_cell_voting{set="next"} and volease_acceptor_cell_voting offset 30s and volease_acceptor_cell_voting offset 1m
            unless on (job, cell) job_cell:volease:has_majority{set="next"}
          ))

      # A cell whose members are all down has no series of its own.
      - record: job:volease:cells
        expr: |
          max by (job) (min_over_time(volease_acceptor_map_cells[45s]) or volease_acceptor_map_cells)
          or count by (job) (group by (job, cell) (job_cell:volease:recent_voters))

      - alert: VoleaseCellWithoutMajority
        expr: (job:volease:cells - job:volease:available_cells or job:volease:cells) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Cells without a voting majority: {{ $value }}"

      - alert: VoleaseAllAcceptorsDown
        # Service discovery can remove the targets, and with them "up".
        expr: |
          group by (job) (up{job=~"volease.*"} or last_over_time(volease_acceptor_records[1h]))
          unless on (job) volease_acceptor_records
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No acceptor of the cluster answers"

      # What a majority of each cell reports. A minority may be cut off, or learn of a new term late.
      - record: job_state:volease:leases
        expr: |
          sum by (job, state) (min by (job, cell, state) (
            topk by (job, cell, state) (3, volease_acceptor_cell_leases{size="5"})
            or topk by (job, cell, state) (2, volease_acceptor_cell_leases{size="3"})
          ))

      - alert: VoleaseVolumesWithoutPrimary
        # Every acceptor repeats the controller's result. The median omits those that have missed the latest one.
        # The second line applies while the controller or the acceptors do not report the first metric.
        expr: |
          (quantile by (job) (0.5, volease_inventory_frozen_volumes)
            or quantile by (job) (0.5, volease_inventory_volumes{state="without_primary"}
              * (volease_inventory_volumes offset 45s > bool 0) * (min_over_time(volease_inventory_volumes[1m]) > bool 0))) > 0
        labels: {severity: critical}
        annotations:
          summary: "Volumes of the inventory without a primary: {{ $value }}"

      - alert: VoleaseVolumesNotChecked
        expr: max by (job) (volease_inventory_checked) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Volumes without a primary are not checked"

      - alert: VoleaseStandbysWithoutHolder
        expr: sum by (job) (job_state:volease:leases{state="awaited"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Volumes that have a standby but no holder: {{ $value }}"

      - alert: VoleaseLeasesOverdue
        # The range keeps the alert after the leases have expired.
        expr: sum by (job) (max_over_time(job_state:volease:leases{state="overdue"}[2m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Leases whose holder has stopped renewing: {{ $value }}"

      - alert: VoleaseCellAtRisk
        expr: |
          count by (job) (count by (job, cell) (
            sum by (job, cell, set) (volease_acceptor_cell_voting{size="5"}) == 3
            or sum by (job, cell, set) (volease_acceptor_cell_voting{size="3"}) == 2
          ))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Cells that tolerate no further failure: {{ $value }}"

      - alert: VoleaseLeasesExpired
        expr: increase(volease_agent_expirations_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Leases of {{ $labels.instance }} expired"

      # A holder that crashes cannot report its own expirations, and a Go client exports no metrics.
      # The range is short, so that successive partitions of different members do not add up to a majority.
      - record: instance_cell:volease:recent_expirations
        expr: volease_acceptor_cell_failed_leases_total - min_over_time(volease_acceptor_cell_failed_leases_total[65s])

      - alert: VoleaseHolderFailed
        expr: |
          max_over_time(sum by (job) (min by (job, cell) (
            topk by (job, cell) (3, instance_cell:volease:recent_expirations{size="5"})
            or topk by (job, cell) (2, instance_cell:volease:recent_expirations{size="3"})
          ))[5m:]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Leases that ended without a release in the last 5 minutes: {{ $value }}"

      - alert: VoleaseFastFailoverUnavailable
        # A server that keeps falling back is in that mode at most scrapes, but not at all.
        expr: |
          max by (job) (avg_over_time(volease_acceptor_failover_servers{mode="fallback"}[5m])) > 0.5
          or max by (job) (avg_over_time(volease_monitor_holding_down[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some volumes would wait a whole lease duration for a failover"

      - alert: VoleaseLeasesSuspended
        expr: sum by (job) (increase(volease_monitor_events_total{event="suspension"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Servers keep losing their liveness leases, which pauses their I/O"

      - alert: VoleaseClientKeepAliveTimeout
        expr: increase(volease_agent_keep_alive_timeouts_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A client of {{ $labels.instance }} stopped sending keep-alives"

      - alert: VoleaseNoWorkingController
        expr: count by (job) (volease_map_version) unless on (job) volease_controller_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No controller runs and can change the map, so nothing repairs the cells"

      - alert: VoleaseRepairRefused
        # One controller that is cut off does not keep the others from repairing.
        expr: min by (job) (volease_controller_repair_refused and volease_controller_ready == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The controller will not replace the unresponsive acceptors"

      - alert: VoleaseAcceptorExcluded
        expr: max by (job) (volease_controller_acceptors{state="excluded"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Acceptors that the controller has excluded: {{ $value }}"

      - alert: VoleaseMapChangeStalled
        expr: |
          max by (job) (volease_controller_cells{state="pending"}) > 0
            unless on (job) increase(volease_controller_commits_total{action="finish"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Cells whose change makes no progress: {{ $value }}"

      - alert: VoleaseNodeDown
        expr: up{job=~"volease.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or its event loop does not respond"

      - alert: VoleaseNodeRestarting
        expr: changes(process_start_time_seconds{job=~"volease.*"}[10m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted at least 3 times in 10 minutes"

      - alert: VoleaseAcceptorNotReady
        # The sum keeps one alert while the acceptor changes state, and the range while it misses scrapes.
        expr: sum by (job, instance) (last_over_time(volease_acceptor_state{state!="ready"}[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not been ready for 10 minutes"

      - alert: VoleaseRenewalMarginLow
        # The range keeps the alert between two outages, and during one.
        expr: min_over_time(volease_acceptor_renewal_margin_seconds[1m]) < volease_acceptor_renew_interval_seconds
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Renewals reach {{ $labels.instance }} with only {{ $value | humanizeDuration }} left"

      - alert: VoleaseRenewalsDropped
        expr: sum by (job, instance) (rate(volease_dropped_datagrams_total{class="renewal", reason!="invalid"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops renewal datagrams"

      - alert: VoleaseAuthenticationFailures
        expr: rate(volease_rejected_datagrams_total{reason="unauthenticated"}[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives datagrams that fail authentication"

      - alert: VoleaseAcceptorMapStale
        expr: |
          volease_acceptor_stored_map_version
            < on (job) group_left () max by (job) (volease_map_version)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not stored the newest map"

      - alert: VoleaseAcceptorMapStoreFailed
        expr: volease_acceptor_map_store_failed > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its state directory"

      - alert: VoleaseMemberUnreachableForClients
        expr: sum by (job, member) (volease_acceptor_unreachable_reports) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers or lookup clients cannot reach {{ $labels.member }}"

      - alert: VoleaseAcceptorUDPUnreachable
        expr: volease_acceptor_udp_unreachable_peers > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "An acceptor answers {{ $labels.instance }} on TCP but not on UDP"
