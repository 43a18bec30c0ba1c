# Prometheus alert rules. Scrape GET /metrics of every node under the job name
# "twinwarp". docs/operations.md says what to do for each alert.
groups:
  - name: twinwarp
    rules:
      - alert: TwinwarpCommitLagHigh
        # The minimum ignores single nodes that are cut off.
        expr: min by (job) (twinwarp_commit_lag_seconds) > 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The commit point trails wall-clock by more than 2 s.
          action: "`twinwarp status` names what holds the commit point."
      - alert: TwinwarpNoCoordinator
        expr: max by (job) (twinwarp_coordinator) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node coordinates the cluster.
          action: Restore three of the five control nodes and their network.
      - alert: TwinwarpNodeDown
        expr: up{job="twinwarp"} == 0 or twinwarp_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or takes no part in the cluster."
          action: Read its log, then restart or replace it.
      - alert: TwinwarpVoterMissing
        # A one-node development cluster has one voter.
        expr: twinwarp_cluster_voters > 1 < 5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value }} of the five control nodes vote.
          action: Restart or replace the missing control node.
      - alert: TwinwarpZoneLossNotSurvivable
        # The series moves with the coordinator.
        expr: max by (job) (twinwarp_cluster_zone_risk) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The cluster would not survive the loss of one of its zones.
          action: Run `twinwarp status`, which gives the reason.
      - alert: TwinwarpHistoryUnderReplicated
        expr: twinwarp_missing_segments > 0 and delta(twinwarp_missing_segments[5m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks history and is not catching up."
          action: Check its disk and network; erase no other node's disk.
      - alert: TwinwarpFrequentEvictions
        expr: sum by (job) (increase(twinwarp_cluster_evictions_total[30m])) > 3
        labels: {severity: warning}
        annotations:
          summary: Nodes are evicted repeatedly.
          action: The coordinator's log names the nodes; check their disks and links.
      - alert: TwinwarpDiskLow
        expr: twinwarp_disk_free_bytes / twinwarp_disk_total_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk free."
          action: Enlarge the disk or add nodes.
      - alert: TwinwarpStorageFailing
        expr: increase(twinwarp_storage_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The database of {{ $labels.instance }} failed.
          action: Read its log; free space, or drain the node and replace the disk.
      - alert: TwinwarpHistoryDamaged
        expr: increase(twinwarp_damaged_segments_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged history on its disk."
          action: It copies the segments again. Check the disk, and erase nothing.
      - alert: TwinwarpScrubOverdue
        # A pass takes at most two days, so the age stays below four.
        expr: twinwarp_scrub_age_seconds > 5 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Some history on {{ $labels.instance }} was not verified for five days.
          action: Check its disk. After seven days its copies no longer count.
      - alert: TwinwarpReadingsRefused
        expr: >-
          sum by (job) (rate(twinwarp_refused_readings_total[5m]))
          > 0.002 * sum by (job) (rate(twinwarp_accepted_readings_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 0.2% of the readings are refused.
          action: "`twinwarp query --refusals` names the sources and causes."
      - alert: TwinwarpSourceBehind
        expr: max by (job, source) (twinwarp_source_lag_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Source {{ $labels.source }} is more than 2 s behind.
          action: Check its link and clock; if it is retired, DELETE /v1/sources/NAME.
      - alert: TwinwarpCertificateExpiring
        expr: twinwarp_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 60 days.
          action: Run `twinwarp credentials renew`, copy the files and restart the nodes one by one.
      - alert: TwinwarpRollbackRateHigh
        expr: >-
          sum by (job) (rate(twinwarp_rolled_back_events_total[5m]))
          > 2 * sum by (job) (rate(twinwarp_committed_events_total[5m])) + 1000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than two events are undone for each committed one.
          action: Look for a slow node or a delayed source.
      - alert: TwinwarpObjectFailed
        expr: twinwarp_cluster_failed_objects > 0
        labels: {severity: warning}
        annotations:
          summary: The handlers of {{ $value }} objects failed in committed history.
          action: "`twinwarp query --diagnostics` names the objects and codes."
      - alert: TwinwarpSensorsDisagree
        expr: max by (job, object) (twinwarp_sensor_disagreement_seconds) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The twin keeps disagreeing with the sensors of {{ $labels.object }}.
          action: "`twinwarp status` names the kind; check the sensor, its tag and the plant file."
      - alert: TwinwarpThresholdAhead
        expr: min by (job, object, part_count) (twinwarp_forecast_threshold_seconds) < 3600
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.object }} will probably hold {{ $labels.part_count }} parts within an hour."
          action: "`GET /v1/forecast` has the times; try a remedy as a what-if."
      - alert: TwinwarpOrdersLate
        expr: max by (job) (twinwarp_forecast_late_orders) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} orders will probably miss their due time."
          action: "`GET /v1/forecast` lists them; try a new sequence or overtime as a what-if."
